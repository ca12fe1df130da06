# A trainer that would not evaluate delayed the next run until the deadline

**Found by** the rerun of an earlier case, after `run create` had begun to wait for the previous result.

**How it showed.** `run create` and `run continue` waited for a trainer that was in its first scan, or that only waited for the next task.

**Cause.** In a finished run the agent reported every attached trainer as preparing, which makes the result wait for its evaluation.

**Fix.** It reports these two as idle.

**Test.** `TestResultWaitsOnlyForATrainerThatMayEvaluate`; the replacements in `test_trainer_restart.py`.
