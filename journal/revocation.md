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

Both marked options are built. The thief of a coordinator's directory can still forge a view for a member that has learnt of neither
the revocation nor the next [key epoch](key-epochs.md).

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

## Nodes that have missed the revocation of a coordinator

The lease above came from any one coordinator, including the revoked one, and replicas had none. Three tests with separate processes showed the result:

- Of five coordinators, an old copy of the revoked one raised the term of a replica that had missed the revocation, and its certificate downloaded a blob.
- Of three, `cluster revoke` succeeded while one other was down, which left that one and the old copy a majority.
- A restarted aggregator merged for the revoked certificate, and let it authorize a download.

A request's `from`, the server at a peer's address and the sender inside a Raft message were not compared with the certificate either, so one certificate could act as every voter.

| Option | Flaw |
| --- | --- |
| Refuse ids outside the membership | A replaced key keeps its id. A replica that missed a replacement could no longer form a majority with the new voter |
| A timestamp on `isConnected` | Stops a paused coordinator, but a revoked one still confirms itself |
| Confirmation by a majority that excludes the peer | Two of three, or three of five, could no longer serve |
| Drop messages while `isIsolated` | Ticks stop during a pause, a stream's messages have no known age, and its header is as old as the stream |
| Revoke only when every coordinator has confirmed | No revocation with one of five down |
| **A lease from a majority that may include the peer, and a revocation on a majority that excludes it** | Two requests per second and peer. A node must itself reach a majority |

Only the last was built; the others were rejected by reasoning. It replaces the aggregator's own lease, and the command waits 3 s instead of 6.

**Why it suffices.** Of 2f+1 coordinators, f+1 other than the subject X have stored the revocation, so at most f-1 others lack it. With X they are f, and a lease needs f+1.
So one confirmation of each lease is from an informed coordinator. It counts from the start of its request, and the command outlasts that, so a pause or delay cannot make it stale.
A replica that may have lost its disk does not count itself, which costs nothing: its recovery needs as many answers.
Any coordinator's certificate counts, so the transport still dials the address that an unknown id gives, but accepts only that id's certificate there.
Raft and the recovery already count no vote or answer from outside the membership.

**Cost.** Three coordinator processes on a busy shared machine, alternating the two versions three times, with 15 samples each:

| Time until a linearizable read, median and maximum | Before | With the lease |
| --- | --- | --- |
| On a follower, after the leader is killed | 0.46 s, 0.68 s | 0.44 s, 0.67 s |
| On a replica that resumes after a pause of 3.5 s | 0.35 s, 0.90 s | 0.23 s, 1.19 s |

Most fault tests timed out when all ran at once at a load average of up to 700 on 32 cores, and all passed four at a time at 300. With both versions
on the same two overloaded cores, 3 of 4 tests timed out without the lease and 4 of 4 with it. That does not show whether the lease worsens starvation.

**Found on the way.**

- Refusing every message without a lease would break the override: a rebooted peer without a lease would not report its position. Probes without a term are answered.
- Checking the certificate per message would have silenced a stream permanently once its certificate expired after a renewal. Such a stream now reconnects.
- A coordinator stored and published whatever list a response carried, so one uninformed replica could have spread a false revocation of every node. It now stores and publishes only committed ones.

### What cannot be achieved

Let a node V reach only a set S that, with V, is a majority, and in which every coordinator is revoked or lacks the revocation. Compare a second history
without any revocation, in which the coordinators outside S have crashed. The revoked ones hold the same keys in both, so they can send the same bytes, and V cannot tell the two apart.
A majority must serve in the second, so V obeys in the first. Hence no protocol does better than to keep such an S from existing:

- With one of three down, the revocation of another cannot be complete. The same holds with two of five down.
- Two revoked coordinators of three are a majority for a node without state. So are one revoked and one that has lost everything, unless no recovering coordinator may confirm, which would prevent a start after a power loss.
- A replica of five that reaches only the leader used to follow it. It cannot tell that leader from a revoked one, so it now waits. Signed confirmations that the leader relays would allow it; they were not built.

Short-lived certificates would bound the time, but need the authority online, and end the cluster when it is not.

### The signing key

Members accept signed messages only over TLS from an unrevoked coordinator; a cache supplies only bytes with a known digest. So the key alone gains nothing against an informed member.
A lease for members would protect the others, but would exclude every member that reaches only one coordinator. A key per coordinator would
change every receipt, manifest and invitation, and an uninformed member would still accept it. Neither was built; `docs/threat-model.md` states the limit.
