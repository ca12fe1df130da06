# A scan that saw only the copy of an edited excluded file revealed it permanently

**Found by** an independent model that checked the [record of selected files](bug-backup-first-seen-during-outage.md).

**How it showed.** An excluded file was edited and copied to `Sales`. After `--scan-only --data Sales`, or a scan while the excluded share was unmounted,
every later start trained on the copy. `86a0f95` left it out.

**Cause.** That scan recorded the copy as selected, and no trait made a selected file a copy.

**Fix.** The record does not spare a file with a trait that the scan attributes to the edit of a covered file.

**Limit.** The scan that cannot see the edit still accepts the copy.

**Test.** `test_copy_of_an_edit_is_not_read_after_a_scan_that_saw_only_the_copy`.
