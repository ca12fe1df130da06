# A used file was excluded once its content replaced an excluded file

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After `cp -p` of a migrated contract over an excluded exhibit, the contract was reported as a copy. After the deletion of the exhibit, each scan failed. An editor's `.bak` file had the same effect.

**Cause.** The rule for [copies of edited files](bug-copy-of-edited-excluded-file.md) spared only a file that was born before its modification time, which no result of `cp -p` or `rsync` is.

**Fix.** An exclusion stores the time of the last scan that saw its files. A file with an earlier modification time is no copy of an edit since then.

**Cost.** `covered-files.sqlite` has the new column `scan_time`, still at the unreleased version 1. A copy is read if the edit precedes a scan that did not see it, as after a late synchronization.

**Tests.** `test_original_with_a_preserved_time_is_read_after_it_replaces_a_backup` and `test_used_file_that_is_renamed_after_it_replaces_a_backup_is_read`.
