# A withdrawn file is read if it is saved again before the scan (open)

**Found by** an independent model that tested the member's programs.

**How it shows.** A contract is moved into an excluded directory, and an editor saves it at its old path in the same round. The running trainer reads the revision without a report.

**Cause.** The scan waits for the end of the round, and then takes the file for an edit.

**Failed attempt** (`d1b9680`). A running trainer treated a changed file as new if a newly covered file had its old size, modification time and suffix, and was born before its last change.
Another independent model showed that this ends a trainer whose previous export is moved to an excluded archive, because no contract remains. The metadata of the two cases is the same.
A save before the move also defeated the rule, and the next start read the file anyway, because no pattern covers its path. So the change was undone.

**Rejected** without an attempt: recording the old path as a copy. Moving a superseded version to an excluded archive would exclude each later version for good.

**Test.** `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_again_before_its_scan` is expected to fail.
