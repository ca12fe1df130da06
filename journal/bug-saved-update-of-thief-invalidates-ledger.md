# A thief's saved update ended a member's private training despite `--ledger-is-complete`

**Found by** an independent model that checked the [fix for a thief's marks](bug-stolen-key-state-mark.md).

**How it showed.** A copy of a member's directory trained one round of a private run. After `--reinvite` and `member join --ledger-is-complete`, the member's trainer
still said that the ledger "lacks round 2", and marked it as incomplete permanently.

**Cause.** The trainer has a second check, which compares the ledger with the member's last saved round. The statement covered only the marks, and its tests had no saved update.

**Fix.** The statement also stores the run and the cluster's last saved round, which the status gives as `foreign_saved_round`. The trainer demands entries only for later rounds.

**Test.** `test_member_trains_after_the_update_of_a_thief_was_saved`, and for `foreign_saved_round`, `test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks`.

**Second reading.** An independent model found the changed `test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks` as strict as before, because it only adds a case and expects the same refusal for the same status.
