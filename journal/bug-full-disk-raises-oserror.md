# On a full disk, `sparsemerge.train` raised `OSError`

- **Found by** the review of known issues before release 0.7.0.
- **Cause:** only the console scripts turned that error into advice.
- **Fix:** `convert_full_disk_error` serves them, `train` and `Member.iterate_rounds`. An error of the caller's own loop body is unchanged.
- **Test:** `test_full_disk_raises_the_error_of_the_package`.
