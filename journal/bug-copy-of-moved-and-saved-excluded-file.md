# A copy of an excluded file that was moved and saved is read

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** Between two scans, `Litigation/Open` became `Litigation/Closed`, a save replaced a file in it, and that file was copied to `Sales`. The copy was read without a report.

**Cause.** The exclusion knows neither the inode nor the path, so the covered file looks like a new backup of the copy.

**Fix.** None yet. A marker of the parent's identity and the name was not tried, because it widens the rule that has [excluded originals](bug-original-with-preserved-time-is-excluded.md).

**Test.** `test_copy_of_a_covered_file_that_was_moved_and_saved_is_not_read` is expected to fail.
