# With stores, an exclusion retracted an update that the cluster had

**Found by** an independent model that tested the member's agent. The agent returned a pending update to its residual, sent a second one, was audited for `replay`, and declared a confirmed delta lost.

**Cause.** The gate that records an upload before its last byte wrapped only the HTTP transport to the coordinators. Stores use a second one.

**Fix.** The gate is now part of the one function that gives a request its body (`client.WithSendGate`), so no transport can omit it. Held-out losses pass it too. `state.db` has format 5: an outbox of format 4 counts as possibly sent.

**Tests.** `TestWithdrawalDoesNotReplaceAPendingUpdate` with stores, `TestEachSendGateWithholdsTheEndOfABody`, `TestOutboxOfFormat4MayHaveBeenSent`.
