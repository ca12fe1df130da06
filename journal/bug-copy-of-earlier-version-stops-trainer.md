# An edit of an excluded file stopped the trainer if it had a copy

**Found by** an independent model that tested the member's programs.

**How it showed.** A copy was reported, and the covered file was edited. Each later scan and start failed, and named the copy as a moved file.

**Cause.** Each trait that had left the covered files counted as a move.

**Fix.** An exclusion records which path had which trait. If that path holds an edited file now, the trait becomes that of a copy.

**Cost.** 16 to 24 bytes per version of a covered file.

**Limit.** The deletion of the covered file or an outage of its share still stops the trainer. Both look like the end of a move between file systems,
whose other files would be read, which `test_move_between_file_systems_stops_training_and_review` forbids.

**Tests.** `test_copy_of_an_earlier_version_is_not_read_and_does_not_stop_a_scan`. `test_reported_copy_does_not_stop_a_scan_during_an_outage_of_the_covered_file` is expected to fail.
