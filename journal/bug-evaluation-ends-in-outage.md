# `run follow` exited in an outage of a minute

**Found by** an independent model that tested the operator's commands.

**How it showed.** After 110 s without a quorum, the run continued but `run follow` had exited with 3. The curve of `sparsemerge-evaluate` then lacks the versions that expire before its restart.

**Cause.** The operator's client ends a call after 60 attempts. By reading, the evaluator also never learned the address of a replaced coordinator.

**Fix.** The evaluator logs the outage and continues its stored curve, and takes the coordinators' addresses from each view.

**Test.** `TestEvaluationContinuesAfterAnOutageThatExceedsTheAttemptLimit`.
