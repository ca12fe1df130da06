# One outage in a private run invalidated the privacy ledger

**Found by** an independent model that tested the member's programs before this release.

**How it showed.** After an outage of two rounds, the trainer marked its intact ledger as incomplete, and never trained again.

**Cause.** The agent sends a late delta in a later round, which has no task and therefore no ledger entry. The trainer took any saved round after the ledger's last one for a rollback.

**Fix.** [State marks](state-marks.md) count the deltas themselves, so they decide. The saved round remains evidence only after a declared state loss, and only
while the ledger has no round since format version 1, whose first release had no marks.

**Not chosen.** Sending no late delta in private runs. A slow member would spend its budget and never be saved.

**Tests.** `test_late_delta_that_a_later_round_has_saved_is_no_rollback` and `test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks`.
