# A member on a share missed dozens of rounds

- **Found by** an independent model that tested large collections.
- **Shown:** with 20,000 files at 1 ms, it missed up to 35 rounds in a row.
- **Cause:** each delta waited for the status of every file, and the agent took the trainer for idle.
- **Fix:** [a submission checks only the files just read](checks-of-large-collections.md).
- **Test:** `test_submission_checks_the_files_that_were_read_and_only_those_are_scanned_again`.
