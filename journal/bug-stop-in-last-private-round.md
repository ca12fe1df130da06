# A private trainer that was stopped in the last round left the run

**Found by** an independent model that tested a member's restrictions and restarts.

**How it showed.** A run that needed the member never finished.

**Cause.** The last round spends the whole remainder before its submission, so its repetition had no budget.

**Fix.** The repeated round [reads no contract](bug-last-private-round.md), which costs nothing.

**Test.** `test_private_trainer_that_dies_after_charging_the_last_round_finishes_the_run`.
