# A trainer that would not evaluate delayed the next run until the deadline

**Found by** the rerun of an earlier case, after `run create` had begun to wait for the previous result.

**How it showed.** `run create` and `run continue` waited for a trainer that only waited for the next task.

**Cause.** In a finished run the agent reported every attached trainer as preparing, which makes the result wait for its evaluation.

**Fix.** It reports a trainer as idle once that requests the task after the finished one. A first version did so also for one that had had no task, which
would have missed an evaluator with a lost `state.db`.

**Test.** `TestResultWaitsOnlyForATrainerThatMayEvaluate`.
