# Another run's unmounted data counted as read

- **Found by** an independent model that tested the fixes of the exclusions.
- **Symptom:** a stopped run's `--data` was an empty mount point at a pattern's first scan. Copies of its excluded files stayed in this run's corpus after the share returned.
- **Cause:** only the root's existence was tested.
- **Fix:** an empty or unlistable root is unavailable, and is read when it returns. A mount point below the root is still missed.
- **Test:** `test_empty_mount_point_of_another_run_is_read_once_it_is_mounted`.
