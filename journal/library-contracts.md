# The code against what it relies on

**Problem.** Fault tests find what their schedules reach. An assumption about a library can be wrong in a configuration
that no schedule uses. So the code was read beside the sources of etcd raft v3.7.0 and Go 1.26's `net/http`, and the Python
client was run against PEFT 0.22 and safetensors 0.8. A suspected bug counted only after a failing test or a reproduction.

## Mismatches

**1. A single coordinator answered from an old state after a restart** (15 of 15 restarts of real processes).
Raft normally holds a `ReadIndex` until the leader has committed an entry of its term. For a single voter it answers at
once with its commit index (`stepLeader`, `IsSingleton`). That index is too low after a restart, because a change of the
commit index alone is not written. The last acknowledged command was invisible until the next fsync, and that command can be a
published version. Every simulated schedule had 3 or 5 voters.

| Option | Verdict |
| --- | --- |
| Write the commit index before each reply | a second fsync per command, for every cluster size |
| Hold reads on a leader that has applied nothing in its term | misses the reads that a learner forwards |
| **A read also waits for an applied entry of the term that confirmed it** | chosen: 0 of 15; no cost with several voters, where the index implies it |

Test: the random schedules now include one voter. That work found a second fault, which the reading had missed: with
`StepDownOnRemoval`, a leader that removed itself could step down before its successor learned of the commit.
`learnCommittedChange` passes that commit on.

**2. A follower that could not apply entries flooded the log:** about 550 entries per second instead of 1, without end
(real processes, busy machine, the follower's blob directory removed). `Submit` returns the leader's result before the
local state machine has applied the command. The follower's round tick therefore stayed due, and was proposed again at
once. At that rate the leader takes a snapshot every 4 s. The tick came from an earlier fix ([round-state.md](round-state.md)),
and no promise was broken, so the history checker could not see it. A follower now passes a read barrier before it ticks.
Test: `TestAFollowerThatIsBehindProposesNoTicks`.

**3. A replica accepted an aggregator as its Raft peer.** `crypto/tls` checks a server's issuer and host name, not its
role. Roles were checked only on incoming requests, but a replica reads its Raft messages from the *response* of a request
that it sends. An aggregator's key on a coordinator's host could have supplied log entries while that coordinator was down.
A coordinator's outgoing connections now require the expected role. Test: `TestAReplicaRefusesAnAggregatorAtThePeerAddress`.

**4. A request body could hold a connection for ever.** `net/http` reads the rest of a small body before it answers, also
after a 404 or 403. Only the coordinator's own routes set a deadline. The server had no `ReadTimeout`, which looks as if it
would end long polls. It does not: `startBackgroundRead` clears the deadline at the end of the body. It is now one minute.
Tests: `internal/platform/httpserver`.

**5. An upload was saved after its key had been replaced by a reinvitation.** Uploads skip the read barrier and
are authenticated before their body arrives, so only the state machine can refuse them reliably. It checked for
revocation only. Test: `reinvitation.txt`. An upload that stays in flight until the member has enrolled again is still saved.

**6. Tied adapter tensors reported a delta without training.** With `ensure_weight_tying=True`, PEFT saves one trainable
tensor under two names. The two copies are rounded and merged separately, the model keeps the last one loaded, and the
difference came back as the other copy's delta (0.05 after a perturbation of deviation 0.01), to be multiplied by the gain.
Sending one copy would need an export that restores the other, transposed for LoRA. Such an adapter is now refused when
it is created and when a member loads it. Test: `test_tied_trainable_tensors_are_refused`.

## Checked and found right

By reading, unless a run is named.

| Contract | Finding |
| --- | --- |
| Raft, asynchronous writes | Responses of `MsgStorageAppend` leave only after their write and all earlier ones. A message without a term keeps the hard state. Entries and hard state share one record |
| Raft, snapshots | Compaction never stores a commit index outside its entries. A local snapshot that a received one overtakes is dropped. Blobs are pinned before the previous pin ends. A lost transfer is reported |
| Raft, configuration changes | `ApplyConfChange` precedes the apply response. The commit of one change is durable with the next. A snapshot follows each change |
| Raft, `ReadIndex` with several voters | Contexts differ between starts, and v3.7.0 confirms by position, so a repeated context is harmless |
| gob and `raftpb` pointers | gob turns a pointer to zero into nil; the getters and `ConfState.Equivalent` treat both alike |
| fsync and rename | File, rename, directory, in that order, for blobs, the log, keys and residuals. A failed log write is rewritten, not only synced again. A start syncs what a killed process left. The agent verifies or rewrites its unsynced files after a start |
| `102 Processing` | The client's `Got1xxResponse` hook lifts the transport's limit on such responses. The server stops them before it touches the header map. A write deadline does not reach the next request |
| Member TLS | `VerifyConnection` checks the pinned authority and the role; sessions are not resumed. A member's certificate proves only its key |
| Receipts without a barrier | A replica that knows a round has applied every earlier one, so `saved`, `stale` and `previous_round_mismatch` are final on any replica |
| Publication and failover | The manifest depends only on the committed round. A cache that ran ahead is compared with the manifest before it is used |
| Retention | The best version is chosen before pruning, and only among final losses. An open download survives deletion. A backup pins its blobs under the state's lock |
| Round clock | Every replica starts its count at or after the leader's, so a follower's tick cannot shorten a round |
| Memory outside the Go heap | Every parallel task has ended before the agent unmaps a vector, also after an error |
| safetensors | The reader requires tensors without gaps or overlap; Go and Python sort names in the same order |
| PEFT (run) | 15 other LoRA configurations on a tiny Llama, among them DoRA, biases, embeddings, `modules_to_save`, trainable tokens, `target_parameters`, PiSSA and OLoRA: the layout covers every trainable tensor, and an updated adapter loads with the same logits |
| Data races (run) | `go test -race` of coordinator, client, member, aggregator and replica, with servers built with `-race`, found none. Nor did such servers and agents in `bench --faults --fault-count 30 --seed 4711` (24 members, 58 rounds, no violation); that run found one in the harness's disk filler |

## Suspected, not reproduced, and left

- The agent treats `ENOSPC` from bbolt as "not committed". On a copy-on-write file system the last sync can fail after the
  meta page was written. A restart could then declare the residual lost.
- A replica whose disk hangs in a read kept sending `102 Processing`, so a download that had passed its barrier waited for
  that disk. The heartbeats of a `GET` now end after 40 s (`readHeartbeatPeriod`).
