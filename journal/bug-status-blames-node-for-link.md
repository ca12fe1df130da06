# `status` advised replacing a healthy coordinator

**Found by** an independent model that tested the operator's tools.

**How it showed.** With the link between two followers blocked, `status` said that one of them "does not answer", and advised a restart or a replacement.

**Cause.** The report had only the view of the first coordinator that answered.

**Fix.** The operator's machine probes each replica that this view lists as unreachable. If it answers, the warning names the link and advises against stopping a coordinator.

**Cost.** A hung coordinator delays a report by one more second.

**Unchanged.** If the leader answers first, `status` shows no warning, as in 13 of 20 calls. `cluster wait` checks every link. Waiting for every view would delay `status` whenever a replica is down or recovering.

**Test.** `TestStatusDistinguishesABlockedLinkFromALostCoordinator`.
