# A delayed command undid a later, confirmed one

**Found by** an independent model that tested the operator's commands.

**How it showed.** A `member reinstate` that had timed out arrived after a confirmed `member suspend`, and the member was active.

**Cause.** A command had an idempotency key, but no precondition.

**Fix.** The state counts the operator's commands. Each attempt reads that count and takes effect only at it, so a client that is still running
retries, and the bytes of one that has ended change nothing. Timestamps were rejected, because they would depend on the clocks of the operator's
machines.

**Cost.** One more request for each command.

**Test.** `TestADelayedCommandDoesNotUndoALaterOne`.
