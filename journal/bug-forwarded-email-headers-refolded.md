# An attached email's headers changed before they were matched

- **Found by** an independent model that tested the member's programs.
- **Shown:** some long subjects and names escaped their exclusion.
- **Cause:** the attached email was serialized again, which refolded its encoded words.
- **Fix:** its original bytes are read.
- **Test:** `test_attached_email_is_read_in_any_transfer_encoding`.
