# The kernel delivered a canceled upload

**Found by** an independent model that tested the member's agent. A link failed, the member added an exclusion, and the whole update arrived when the link returned.

**Cause.** A graceful close keeps the send queue. Also, `net/http` closes with a TLS alert, which waits up to 5 s behind a full queue.

**Fix.** The agent's sockets have `SO_LINGER` 0, which also covers its exit. A canceled request with a body closes the socket below TLS. Bytes that a proxy has taken cannot be recalled.

**Tests.** `TestClosedAgentConnectionDoesNotDeliverItsQueuedBytes`, `TestCanceledUploadClosesItsConnectionWithoutAnotherWrite`.
