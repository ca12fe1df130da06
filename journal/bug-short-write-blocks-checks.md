# A short write to `read-passages` failed every later check

- **Found by** an independent model that read the scans.
- **Shown:** in a test with a partial entry, as a full disk leaves it.
- **Cause:** the file was parsed before it was emptied.
- **Fix:** it is emptied first. The one failed check causes a complete scan.
- **Test:** `test_short_write_to_the_log_of_passages_does_not_block_later_checks`.
