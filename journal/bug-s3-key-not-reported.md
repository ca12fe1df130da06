# An S3 key with `//` was missing from the problems

- **Found by** an independent model that tested the member.
- **Shown:** such an object was neither read nor in `data-problems.log`.
- **Cause:** the listing dropped it, with one log line for all.
- **Fix:** the walk reports each.
- **Test:** `test_key_that_is_no_path_is_reported`.
