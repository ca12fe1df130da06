# Checks of the files used up the time to vote

- **Found by** an independent model that tested large collections.
- **Shown:** a run with two members on a slow share ended undecided.
- **Cause:** each final loss and each repetition waited for a check of all files.
- **Fix:** [a loss checks the evaluated files](checks-of-large-collections.md).
- **Test:** `test_submission_checks_the_files_that_were_read_and_only_those_are_scanned_again[True]`.
