# `run create` and `export` waited ten minutes for trainers that never evaluate

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Agents of 0.4.0 had socket trainers that never evaluate and keep polling for tasks. After the run, `run create` had not returned
in 100 s. Release 0.4.0 returned at once.

**Cause.** The result [awaits first reports](bug-result-wait-ended-early.md) of preparing trainers until `deadline_seconds`. Such an agent reports that
readiness until the next run. So does a current agent whose trainer has requested `/v1/run` to wait for the next run.

**Fix.** A member with three saved updates and no report is awaited for one minute. The Python trainer evaluates after its first delta, so its slow
first evaluation keeps the full timeout.

**Cost.** Such members still delay the first request for a result by a minute. A trainer that evaluates only the last version has only that minute.

**Test.** `TestPreparingMemberThatHasSkippedEvaluationIsAwaitedForAMinute`, `TestOnlyAMemberWithSeveralUpdatesAndNoReportHasSkippedEvaluation`.
