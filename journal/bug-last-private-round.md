# The last round of a private run left no budget for what followed

**Found by** an independent model that tested members' trainers.

**How it showed.** After an extension during the last round, every member withdrew and the run waited. So did a small run in which one trainer
was stopped between the last round's ledger entry and its submission.

**Cause.** The last round spends the whole remainder, and a member without a budget leaves.

**Fix.** The extension of a private run is refused once its last round has opened. A member that must repeat that round takes steps that sample no
contract, which cost nothing. The first form of the refusal looked only at the open round, and missed a last round that had closed empty.

**Failed attempt.** A zero delta sends only the residual. With an empty residual the update does not count, and 52 rounds in a row closed empty.

**Cost.** A finished private run needs `run continue`.

**Tests.** `TestPrivateRunCanBeExtendedOnlyBeforeItsLastRound`, `TestPrivateRunCannotBeExtendedAfterItsLastRoundClosedEmpty` and `test_run_finishes_after_a_stop_between_the_last_ledger_entry_and_its_submission`.
