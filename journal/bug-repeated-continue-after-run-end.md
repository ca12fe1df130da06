# A repeated `run continue` created a second run once the first had ended

**Found by** an independent model that tested the operator's commands.

**How it showed.** The command lost its response, its run finished, and the repetition with `--run` started another run from the old result.

**Cause.** The conditions for continuing the new run itself also applied when the command named the previous one.

**Fix.** A command that names the previous run always reports the unconfirmed one.

**Test.** `TestRepeatedContinueReportsTheCreatedRunAfterItsEnd`.
