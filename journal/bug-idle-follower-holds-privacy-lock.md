# An idle trainer kept the privacy ledger locked

**Found by** an independent model that tested the trainer. While a `--follow` trainer waited for the next run, a private experiment's trainer exited.

**Cause.** The lock was released only when the `Member` closed.

**Fix.** One call of `iterate_rounds` holds it.

**Test.** `test_idle_member_does_not_keep_an_experiment_from_the_budget` in test_private_member.py.
