# `member evidence` and `member check` changed what the cluster knew of a member

**Found by** an independent model that tested the member agent.

**How it showed.** `member evidence` started the clock of round 1, and six empty rounds followed. `member check` removed the agent's report of a slow link, and called a state without residual files ok.

**Cause.** The first sent no readiness, which counts as ready. The second repeated the agent's readiness but not its required link, and read only `state.db`.

**Fix.** Both get their view through one function that repeats the running agent's report, or reports an idle member. The check also replays the residual.

**Cost.** The check reads the residual into memory.

**Test.** `TestEvidenceDoesNotStartTheClockOfTheFirstRound`, `TestCheckKeepsTheReportOfASlowLink`, `TestCheckReportsAMissingResidual`.
