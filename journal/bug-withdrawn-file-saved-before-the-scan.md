# A withdrawn file was read if it was saved again before the scan

**Found by** an independent model that tested the member's programs.

**How it showed.** A contract was moved into an excluded directory, and an editor saved it at its old path in the same round. The running trainer read the revision without a report.

**Cause.** The scan waits for the end of the round, and then takes the file for an edit.

**Fix.** A running trainer treats a changed file as new if a newly covered file has its old size, modification time and suffix, and was born before its last change.
A backup by copying is born later, and an editor's backup has another suffix.

**Cost.** A new version waits for the next start if its predecessor was moved to an excluded archive.

**Limit.** It needs birth times. The next start or run reads the file, as the report says.

**Rejected** without an attempt: recording the old path as a copy. Moving a superseded version to an excluded archive would exclude each later version for good.

**Test.** `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_again_before_its_scan`.
