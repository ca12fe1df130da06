# With stores, `member rotate-key` zeroed the residual

**Found by** an independent model that tested the member's agent. The command dropped an outbox that a store already had. The cluster saved it, and the agent took its own directory for an old copy.

**Cause.** That of [the retracted upload](bug-store-upload-treated-as-unsent.md): the outbox still counted as unsent.

**Fix.** The same gate.

**Tests.** `TestWithdrawalDoesNotReplaceAPendingUpdate` with stores checks the flag on which the command relies.
