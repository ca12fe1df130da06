# An active run of 0.5.0 delivered its unaccepted last version

**Found by** an independent model that tested the operator's tools.

**How it showed.** After an upgrade or a restore, `export` and `run continue` took a last version that half of the voters had rejected.

**Cause.** The conversion stored the provisional answer of 0.5.0 as a decided result.

**Fix.** The conversion to format 7 drops the result of an active run, and keeps that of an ended one only if the stored scores confirm it.

**Test.** `TestResultOfAnEarlierReleaseIsKeptOnlyIfItsStoredScoresConfirmIt`.
