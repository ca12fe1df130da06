# Occasional edits kept a member out of every round

- **Found by** an independent model that tested large collections.
- **Shown:** with an edit every 15 s, a member was saved in 0 of 85 rounds.
- **Cause:** one edit caused five passes over all files.
- **Fix:** only the changed files are read again, and the monitor outlasts the discard. Drafts are grouped at the next complete scan.
- **Test:** `test_submission_checks_the_files_that_were_read_and_only_those_are_scanned_again`.
