# A command that was never sent "may or may not have taken effect"

**Found by** an independent model that tested the operator's commands.

**How it showed.** Without a quorum, `member revoke` exited with 3 and that message. The manual said that a restore repeats a command without a response, but the member was active after it.

**Cause.** A command is sent and recorded only once the cluster has answered with its count of commands, which needs a quorum.

**Fix.** Such a command says that it was not sent and must be repeated. The manual distinguishes the two cases.

**Rejected.** Recording it. Without a count it has no order among the backups, and it would take effect at a restore months later although the cluster had never applied it.

**Test.** `TestMemberCommandWithoutAQuorumSaysThatARestoreDoesNotRepeatIt`.
