# A silent connection cost up to a minute

**Found by** the last check of release 0.4.0; the idle connections by an independent model that tested the member agent.

**How it showed.** An upload on a silent connection waited 60 s while downloads from the same replica went on. When all existing connections went silent, as after a NAT's restart,
the member needed up to 15.5 s.

**Cause.** Any download postponed the other requests' stall timeouts, because it can fill the link's queue. Each idle connection then cost a timeout of its own.

**Fix.** A postponed request probes its replica on another connection. The answer passes through the same queue, so once it arrives the download no longer explains the silence.
A stall also closes all idle connections.

**Cost.** One small request per postponed timeout, and new handshakes after a stall. Packet loss on a full link can now end a request that would have recovered; its next timeout is twice as long.

**Test.** `TestUploadLeavesASilentConnectionDuringADownloadFromTheSameReplica`, `TestOneStallClosesAllIdleConnections`.
