# A member without a remaining budget missed a run's result

**Found by** an independent model that tested the member's side.

**How it showed.** The member left run B before its first step. Its next start, after run C was created, joined C and exited with 1, without B's adapter.

**Cause.** A start delivers the result of the run in which the member has trained, and the withdrawal preceded that record.

**Fix.** The trainer also writes the record when it leaves a run because of its budget.

**Cost.** Without `--follow`, the next start only delivers that result, even with a higher `--epsilon`. The start after it, without `--resume`, joins the later run.

**Test.** `test_command_spends_its_budget_across_a_crash_and_then_leaves` has one more assertion.
