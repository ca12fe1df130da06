# The warning about a deleted term filled the log

- **Found by** an independent model that read the scans.
- **Symptom:** it was logged at each check of the contracts, up to four times a second.
- **Cause:** each check loads the lists of `--redact`.
- **Fix:** a process logs it once for each version of a list.
- **Test:** `test_deleted_term_is_redacted_until_its_list_is_lifted`.
