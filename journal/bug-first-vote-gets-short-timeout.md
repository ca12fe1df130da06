# Trainers without an earlier report had 63 s to vote

**Found by** an independent model that tested the rounds.

**How it showed.** Seven trainers needed 80 s for their first evaluation. `run continue` gave up after 67 s, and started from version 0.

**Cause.** A voter without a report had its own limit, without the deadline and the downloads.

**Fix.** Every running trainer has the same time. A trainer that waits for the next run counts as idle, so it does not use that time up.

**Test.** `TestEvaluationWaitEnds`, `TestResultWaitsOnlyForATrainerThatMayEvaluate`.
