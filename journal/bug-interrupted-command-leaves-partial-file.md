# An interrupted `run create` left its partial file for five minutes

- **Found by** an independent model that checked the resumption of a restore.
- **Cause:** the operator's uploads stay resumable for five minutes, and the server cannot tell an interrupt from an outage.
- **Fix:** an interrupted command sends the upload's id with offset -1, which cancels it. It waits at most 1 s for that. After `SIGKILL` or an outage, the five minutes still apply.
- **Test:** `TestInterruptedCommandLeavesNoPartialFile`.
