# A refused `run continue` had already stopped the run

**Found by** an independent model that tested the operator's commands.

**How it showed.** During a rolling upgrade the command was refused, and the run could not be resumed.

**Cause.** It stopped the run before it knew that a new one could be created.

**Fix.** It first sends an update without a change, which needs the same state format. Sending it to one coordinator failed, because one of the
earlier release accepts it, so it goes to each. A later error names the stopped run.

**Test.** `TestRefusedContinuationDoesNotStopTheRun`.
