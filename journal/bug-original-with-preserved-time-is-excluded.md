# A used file was excluded once its content replaced an excluded file

**Found by** an independent model that checked the fixes of exclusions. No release has this bug.

**How it showed.** After `cp -p` of a migrated contract over an excluded exhibit, the contract was reported as a copy. After the deletion of the exhibit, each scan failed. An editor's `.bak` file had the same effect.

**Cause.** The rule for [copies of edited files](bug-copy-of-edited-excluded-file.md) spared only a file that was born before its modification time, which no result of `cp -p` or `rsync` is.

**Fix.** An exclusion stores the time of the last scan that saw its files. A file with an earlier modification time is no copy of an edit since then.

**Cost.** `covered-files.sqlite` has the new column `scan_time`, still at the unreleased version 1. A copy is read if the edit precedes a scan that did not see it, as after a late synchronization. That leaves the same metadata as an old outside file that is copied over a covered file and to a used path. A narrower `--data` [had this effect too](bug-narrower-scan-hides-edit.md).

**Failed attempt.** An original that is newer than the last scan is still excluded. Removing the comparison of birth times fixed that, but a copy was then read
if a move, a `chmod` or an export changed the covered file after it. A reported omission is the smaller fault, so the comparison stays.
`test_original_that_is_newer_than_the_last_scan_is_read_after_it_replaces_an_excluded_file` and `test_copy_of_an_edit_that_is_synchronized_after_a_later_scan_is_not_read` are expected to fail.

**Tests.** `test_original_with_a_preserved_time_is_read_after_it_replaces_a_backup` and `test_used_file_that_is_renamed_after_it_replaces_a_backup_is_read`.
