# A restore repeated a retried command after a later one

**Found by** an independent model that tested the operator's commands, and by another that checked the previous fix.

**How it showed.** The response to `member reinstate` was lost, and `member suspend` succeeded before the retry. The member was suspended before a restore and active after it.
A raised `minimum_updates` was lost in the same way.

**Cause.** Each attempt read the count of commands again. The retry changed nothing, because of its idempotency key, but the operator's record had its number.

**Earlier attempt.** Counting such a retry kept it out of later backups' replays, but left it after the other command. That rule is deleted.

**Fix.** A retry keeps its count until the cluster refuses it with `outdated_count`. The cluster checks the idempotency key first, so that refusal proves that no
attempt took effect, and the recorded number is the command's own.

**Cost.** A command that another one overtakes between two attempts needs one more attempt.

**Test.** `TestRestoreKeepsACommandThatPrecededTheRetryOfAnEarlierOne`.
