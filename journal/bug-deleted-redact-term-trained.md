# A term that was deleted from a --redact list was trained on

- **Found by** the model that designed redaction, which recorded it as a price of the design.
- **Shown:** a truncated or restored list ended redactions silently, although a deleted pattern does not.
- **Cause:** only the list's path was stored.
- **Fix:** `redacted-terms.json` keeps the terms until the list is lifted. Stopping the trainer instead would need no stored names, but would make each corrected typo an outage.
- **Test:** `test_deleted_term_is_redacted_until_its_list_is_lifted`.
