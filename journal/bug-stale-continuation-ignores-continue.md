# `run continue` did nothing, long after an interrupted one

**Found by** an independent model that tested the operator's commands.

**How it showed.** For a run that had paused itself, it reported the earlier command's run and exited with 0.

**Cause.** The record of the interrupted command never expired.

**Fix.** It does not apply to a run that is paused or has a loss regression, and `run update`, `pause`, `resume` and `stop` delete it.

**Test.** `TestUnconfirmedContinuationDoesNotAnswerALaterCommand`.
