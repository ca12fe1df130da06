# Server mechanisms of 0.2.0

Details that no operator or client needs. [Architecture](../docs/architecture.md) and [Replication](../docs/replication.md) give the overview.

## Replica failures

| Event | Behaviour |
| --- | --- |
| The leader fails | The followers [campaign](../docs/performance.md#elections) 0.25 s apart, in the order of their IDs |
| A replica hears no majority, or the leader does not hear it, for 1 s | It fails requests at once, so that clients move on; transfers with it are aborted |
| A disk is full | The replica acknowledges nothing, reports `DiskError`, hands over the leadership and retries |
| The leader is much slower than a follower | It [hands over the leadership](slow-servers.md) |
| A log record is damaged | The log ends before it, which makes it an old disk. Damage to the first record stops the start-up |
| The only copy of an uncommitted entry's blob is corrupt | The leader steps down, and the next one replaces the entry |
| Many members connect at once | One TLS handshake runs per core, so heartbeats are not delayed |

A replacement starts as a learner. Once it has caught up, the leader swaps it for the old voter in one joint consensus. An ID
is never used twice.

## Peer protocol

All routes need the query parameters `from` and `to`, and the certificate of coordinator `from`. The blob routes also need the server's [lease](revocation.md).

| Route | Purpose |
| --- | --- |
| `GET /v1/raft/stream?lane=N` | Gob-encoded messages. Lane 0 carries heartbeats, votes and probes; lane 1 entries, snapshots and proposals |
| `GET /v1/raft/blobs/DIGEST?offset=N` | 2 MiB of a blob, or all of it without the offset. A fetch reads 8 ranges at a time |
| `POST /v1/raft/offers/DIGEST` | Asks the peer to fetch the blob unless it has it, as it usually has a checkpoint |

A replica that misses a blob fetches it until it is there. If no reachable peer has a blob that only the log still refers to, the replica compacts its log,
so that a follower catches up from a snapshot. A follower skips the blob of a committed command only if every member answers that it lacks it.
A link counts as failing for 15 s once a fetch has failed on it three times, or a request has received nothing for 10 s.

## Recovery

1. Ask the other voters for their term, log position and membership.
2. Bring them to the highest term, then to the next, and take their positions again. No leader can now use an
   acknowledgement from the lost disk. This causes one election.
3. Persist that term with a vote for itself.
4. Until the log reaches the highest reported position, do not campaign or answer, and ignore candidates behind it.

Each step needs answers from **all other voters, or complete logs from a majority of the voters, excluding the replica itself**.

| The answer comes from | It counts as a complete log |
| --- | --- |
| A replica that is not recovering | Always |
| An empty disk, or one that the marker or a damaged record shows to be old | Not until it has caught up, even after a reboot |
| A rebooted replica | Once the missing voter has been silent for 5 s. If the asker's own disk is empty or known to be old, all such answers but one |

A replica whose disk has failed for 5 s cannot lead, so its peers copy its last entries. While the voters are being changed, a recovery needs all of them.
Random schedules do not reach the losses that step 2 prevents; scripted tests do. `TestRecoveryQuorumIsSufficientAndNecessary` checks the counting rule on every combination of answers.

| The log is from | Detected by |
| --- | --- |
| Another cluster | `DATA/cluster.id`, at the start |
| Before a restore | The formation id, a random number that the leader commits once all coordinators run 0.5.0 or later. Every message carries it. The log wins no election, and its replica exits once it hears a leader and a majority |
| A peer that an override skipped | The terms of its committed entries. An override raises the term by over a million, and snapshots list the first index of the last 65,536 terms |

A log of 0.4.0 or earlier has no formation id. It is refused if it has committed entries at or beyond the one that set the cluster's id.

## Recovery rules in simulation

    go test ./internal/replica/consensus -run 'Schedules$/5_voters,_outage' -v -schedules 300 -without target

This turns one [recovery rule](#recovery) off. Of 300 schedules, 126 then lose data without `recovery` (plain Raft), 108 without `target` (step 4),
47 without `self-exclusion` (one answer fewer) and 19 without `log-states` (empty disks count).

## Aggregators

[merge-from-stores.md](merge-from-stores.md) has their failures and routes.

## Codec stages

Three runs on an idle virtual machine with 32 AMD EPYC (Zen 5) vCPUs:
`GOMAXPROCS=N go test ./internal/format/codec ./internal/format/weights -run '^$' -bench 'Update|Delta|Version'`, at 40M
parameters. The limit of SHA-256 is measured; the others are estimates for scalar code at about 3 GHz.

| Stage | Cores | Measured | Limit | What sets the limit |
| --- | --- | --- | --- | --- |
| Encode an update, per entry | 1 | 33 to 38 ns | | |
| Validate an update, per entry | 1 | 7.0 to 7.1 ns | 4 ns | 12 dependent cycles |
| Encode a delta with a partition period of 4 | 1 | 89 to 103 ms | 40 ms | 50 instructions per sum |
| Decode it | 1 | 49 to 52 ms | 35 ms | 45 instructions per sum |
| Encode a delta of all partitions, with prediction at rank 32 | 1 | 0.50 to 0.54 s | 0.25 s | the same, and 8 multiplications |
| Decode it | 1 | 0.29 to 0.32 s | 0.2 s | the same, and 4 multiplications |
| Decode, apply and digest that delta | 4 | 131 to 142 ms | 80 ms | decoding, and 26 ms of SHA-256 |

An update is at most 0.3 bits per entry above its entropy, and a delta with a partition period 0.4 to 0.7%
(`go test ./internal/format/codec -v -run Entropy`, on synthetic data).
