# Evaluations that took over 16 rounds were dropped

**Found by** an independent model that tested the rounds.

**How it showed.** By the code, a run whose members are that slow had neither a best version nor a pause.

**Cause.** Only the newest 16 versions took reports.

**Fix.** A retained version also does, if it is the newest that the member has evaluated.

**Test.** `TestEvaluationsThatOutlastTheOpenVersionsSelectTheBestAndPause`.
