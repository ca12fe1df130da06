# Revoking the certificates of nodes, operator and monitor

**Problem.** An aggregator that kept running after `remove-aggregator` merged the next round.

| Question | Options | Choice |
| --- | --- | --- |
| What is revoked | A serial number: every renewal and every added node reissues all certificates, and nothing records the earlier serials. A name: `operator` must stay usable, and aggregator ids are reused | A name and a cutoff for the start of validity. Certificates have a resolution of one second, so each issue starts later than every certificate in the cluster directory |
| Where the list lives | Gossiped files need no quorum, but have no audit record, backup or acknowledgement | The replicated state. It only grows, also across a restore |
| How aggregators learn it | Polling leaves a window after each restart, unless they store the list | A header on every coordinator response to a node, so the list arrives before any payload. A recovering coordinator learns it from its peers in the same way |
| Established connections | A check per request misses Raft's endless responses | Connections are tracked through weak pointers, and closed |
| When a replaced coordinator is revoked | At the command: a quorum may need it until its successor has caught up | The leader revokes each retired ID |

A request cannot revoke its own certificate, so a stolen operator key cannot lock out its replacement. It can still revoke
the nodes, as it can already replace them.

## Members

Members at first checked no revocation, so a replaced coordinator that kept running still received their updates.

| Option | Flaw |
| --- | --- |
| The header that nodes get | It is written when a long poll begins, so it can be 30 s old |
| **The list in the view and its tag, stored in `member.toml`** | Alone, it misses a member that was cut off during the replacement and retries its upload at the old address |
| **A view from the same replica before an upload, after each failure** | One more request per failover. A removed replica has no quorum, so it cannot answer |
| The list from a majority before each upload | A member that reaches only one coordinator could not upload, and a forged view can replace the addresses anyway |

Both marked options are built. Not solved: the signing key cannot be rotated, so the thief of a coordinator's directory can
forge a view for a member that has not learnt of the revocation. That still needs a new cluster.

## Nodes that have forgotten a revocation

A coordinator with an empty disk, whose only reachable peer had missed the revocation, obeyed `override-recovery` from a
revoked operator certificate, and four saved updates became stale. Three more paths acted without a read barrier: the
replacement of a coordinator, heartbeats, and every request to an aggregator that had just started.

| Option for the override | Flaw |
| --- | --- |
| Store the list outside the data directory | A restored machine has an old list, and nothing that it reaches knows better |
| Accept only the newest operator certificate that the node has seen | The same |
| A flag on the coordinator's own machine | Sound, but needs a restart and can be left in a unit file |
| **A certificate that the authority issues for the one command** | Needs `authority/`, as the replacement that follows an override does anyway |

The other paths now need a quorum. What remains without one is a node's report on its own health, from which `status` learns
that an override is needed, and the peer protocol, through which the node recovers. For those, coordinators also store the list
beside their credentials. Aggregators have no writable disk, so they wait for a heartbeat's reply instead.

## Aggregators that have missed a revocation

On separate machines, two aggregators accepted a merge request from a revoked coordinator 0.06 and 0.08 s after `cluster revoke` had returned.
They learn of it with their next heartbeat, and one that was cut off would have obeyed indefinitely. The test polled until the refusal, so it passed.

| Option | Cost |
| --- | --- |
| Ask a coordinator before each merge request, as the download cache does | A round trip and a read barrier in every merge, and a stall if that coordinator is paused |
| The command sends the list to each aggregator | It misses one that the operator cannot reach |
| **A lease of 3 s from each accepted heartbeat, which the command outlasts** | The command takes 6 s |

A coordinator without a quorum now refuses an aggregator at once. It used to wait for a barrier, but had written the header before it.
