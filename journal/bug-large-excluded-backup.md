# An excluded backup beyond a limit was ignored, or named a path that does not exist

- **Found by** an independent model that tested the fixes of the exclusions.
- **Symptom:** a backup over 256 MiB neither withheld its copies nor stopped the trainer. One that exceeded another limit stopped it, but the `--skip` of the named path did not match.
- **Cause:** the first was treated like a video. The second is read as a member of itself, under its original name.
- **Fix:** both stop the trainer, and name the file.
- **Test:** `test_excluded_backup_beyond_a_limit_stops_the_scan_with_its_own_path`.
