# One outage in a private run ended a member's training

**Found by** an independent model that tested the member's programs, before the release.

**How it showed.** After an outage of two rounds, the trainer reported that its intact privacy ledger was rolled back, and refused every later start.

**Cause.** The agent had sent a late delta in a round without a task. The trainer took a saved round without a ledger entry for a rollback.

**Fix.** The agent again takes no update from the residual alone in a blocking round. That reopens [a lesser bug](bug-long-step-in-blocking-rounds.md).
The trainer also leaves the decision to the [state marks](state-marks.md), which count the deltas themselves. A saved round remains evidence only after a declared
state loss, and only while the ledger has no round since format version 1. Either change alone prevents the symptom.

**Tests.** `TestPrivateRoundGetsNoUpdateWithoutADelta`, `test_late_delta_that_a_later_round_has_saved_is_no_rollback` and
`test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks`.
