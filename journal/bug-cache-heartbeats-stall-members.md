# A cache's endless heartbeats stopped every download

**Found by** an independent model that tested the member's agent. All members waited in one request each, and the run stopped without a warning.

**Cause.** Each heartbeat renewed the stall timeout, and only honest servers limited their number.

**Fix.** A cache has 4 s for its header, plus the client's allowance for congestion. The timeout counts as a failure and as slowness. A cache's silences no longer lengthen the client's other timeouts, and a probe takes at most 10 s and 64 KiB.

**Tests.** `TestFaultyCacheCostsOneRetry`, `TestProbeReadsLittleOfAnEndlessResponse`.
