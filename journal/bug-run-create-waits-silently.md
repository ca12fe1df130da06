# `run create` printed nothing while it waited

**Found by** an independent model that tested the [new result rule](result-votes.md), from the code.

**How it showed.** The command could be silent for `deadline_seconds`, and an interruption restarted the wait.

**Cause.** The wait for the previous run's result was inside the request that creates the run.

**Fix.** The command first requests that result, as `export` does, and logs the wait. The cluster still enforces it.

**Test.** `TestRunCreateLogsItsWaitForThePreviousResult`.
