# A new name of an excluded file stopped the trainer if it had a copy

**Found by** an independent model that checked the fixes of exclusions.

**How it showed.** A copy was reported, and the covered file was renamed inside its excluded directory. Each later scan failed.

**Cause.** [Earlier versions](bug-copy-of-earlier-version-stops-trainer.md) were recorded only by path, so the old name and size seemed to have moved to the copy.

**Fix.** They are also recorded by inode and birth time.

**Cost.** 16 more bytes per version of a covered file.

**Limit.** It needs birth times, and no save that replaces the file between the same two scans.

**Test.** `test_reported_copy_does_not_stop_a_scan_after_the_covered_file_is_renamed`.
