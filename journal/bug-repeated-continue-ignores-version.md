# A repeated `run continue` ignored `--last` and `--version`

**Found by** an independent model that tested the operator's tools.

**How it showed.** After an interrupted attempt, the command reported a run that had started from another version, and omitted the warning about lost training.

**Cause.** The test for a repetition did not compare the start.

**Fix.** It compares the weights of the new run's version 0 with the requested version, and refuses a difference.

**Test.** `TestRepeatedContinueComparesAndReportsItsStart`.
