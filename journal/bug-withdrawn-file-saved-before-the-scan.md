# A withdrawn file was read if it was saved again before the scan

**Found by** an independent model that tested the member's programs.

**How it showed.** A contract was moved into an excluded directory, and an editor saved it at its old path in the same round. The running trainer read the revision without a report.

**Cause.** The scan waits for the end of the round, and then takes the file for an edit.

**Fix.** None yet. It needs the old signature of the file, which only `documents/corpus.py` has.

**Rejected** without an attempt: recording the old path as a copy. Moving a superseded version to an excluded archive would exclude each later version for good.

**Test.** `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_again_before_its_scan` is expected to fail.
