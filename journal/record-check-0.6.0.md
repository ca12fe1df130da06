# Independent check of a record, for 0.6.0

Models that wrote none of the checked code wrote member clients, the codecs and a checker from `docs/`. The checkers are not in the repository.

## With concurrent runs

A new client, trainer and checker were written from the manual alone; their author read the product's tests and parts of its source only afterwards.
Each series has 13 such clients (one hostile, one late, one that is revoked) and two real agents, with 262,144 or 1,048,576 parameters, on six busy cores. It injects faults for 110 to 170 s.

| Promise of the brief, the design or the manual | Check |
| --- | --- |
| A saved update is durable on a majority | At each client update's first receipt, a majority of the replicas' disks has the file, counting those erased since it was sent. `evidence` has every payload at the end |
| It is merged into its round, once; a stale one never is; a receipt never changes | Receipts against the manifests. Some uploads go to two servers at once, and some are resent much later |
| No client sees an older version after any has seen a newer one | All views in real-time order, against one chain of manifests |
| A version is the weighted sum | Every version is recomputed bit for bit from the initial adapter and the signed updates. Checkpoints, the export and the agents' files must equal it |
| A preview is its rounded version, and is never delivered as one | Its digest and error; sampled differences and keyframes from coordinators and caches are decoded |
| A round closes at 60% or its deadline, which no failover shortens or restarts | The bounds on its duration that views and uploads give, with nine clients silent across a fault of the leader. No view is open after a `stale` |
| Invalid updates are refused, logged and not merged | Eight kinds, against the manifests and the audit log |
| A member's crash loses no residual | With `decay = 1`, every third start point gives the residual. It must equal the confirmed deltas less the saved updates, within 5e-6 |
| Inclusion in any 10 rounds; at least four updates per version; a member sees only its own entry | Manifests and excerpts. The longest gap was 3 rounds in which the client was live |
| A revoked member gets nothing | Its later requests to coordinators, stores and caches |
| Concurrent runs are isolated | All of the above for each run, and two outsiders' requests for the experiment's routes and blobs |

Coordinators, stores, aggregators and whole replicas were killed, rebooted, paused, cut off by proxies, and given old or empty disks, most right after a receipt. All servers were also killed at once.
One minority was paused while another lost every disk. About half of the faults are kills of an agent.

| Commit | Replicas and stores of each | Runs | Faults | Versions | Merged updates |
| --- | --- | --- | --- | --- | --- |
| 380eaa2c | 3, 2 | 1 | 58 | 162 | 1,443 |
| 60e87acd | 5, 1 | 2 | 43 | 178 | 1,357 |
| e044bdf8 | 3, 2 | 2 | 48 | 140 | 1,061 |
| 68b72816; from here on the agents are in both runs | 3, 1 | 2 | 45 | 115 | 955 |
| 0f7eefd4 | 5, 1 | 2 | 44 | 176 | 1,477 |
| f8a8aee5 | 3, 0 | 2 | 49 | 287 | 2,432 |
| f8a8aee5 | 3, 2 | 2 | 39 | 129 | 1,080 |
| 5e2805c9 | 3, 2 | 2 | 41 | 245 | 2,057 |

No series had a violation. The checker detects each of 17 errors planted in a record; none was planted in the product.

**Wrong guess:** that a lower `compression` gives updates above the stores' chunk of 128 KiB. The entry limit and the norm bound kept the largest at 118 KB.

**Not covered:** such updates, resumed uploads, power losses, clock steps, upgrades, restores, key rotations, changes of the servers, results and votes, screening, private runs, lost member disks, balance and bounded memory.

## The earlier series

Each records 16 clients and two real agents, with 131,072 parameters on one busy machine. It begins on 0.5.0 and is upgraded under load.

### With stores, previews and caches

The earlier client and checker first ran unchanged: 178 versions under 43 faults had no violation, so a client of 0.5.0 still works.
Twelve of the clients then also used stores, resumed and stalled uploads, standby, previews and caches. Their author had read the store's source in search of faults, and took the rule for resumed uploads from a draft of the protocol's page.

| Promise | Check |
| --- | --- |
| A saved update is durable on a majority | At each client update's first receipt, a majority of the replicas' disks has the file, counting those erased since it was sent |
| It is merged once, and its payload stays | Every version is recomputed bit for bit. `evidence` has every payload of the last 120 rounds |
| `cluster wait` and `remove-aggregator` wait for the refill | Afterwards the replica's disks have the last 500 acknowledged payloads, or those of the removed store |
| A preview follows from its version, and is never one | Its digest, error and grids are recomputed. Sampled differences and keyframes are decoded, and have one digest on all replicas. Checkpoints, exports and a trainer without previews get exact weights |
| A cache obeys revocations, and serves no update or full manifest | Requests with invalidated keys, also to caches that were paused during the command |
| Standby leaves a quorum, and ends before the deadline | All views |

The faults were kills, pauses, and old and empty disks of stores, coordinators and whole replicas, many right after a receipt. Stores were added and removed, and clusters restored.
To *lose a minority*, the stores of one minority were paused, and every machine of another was destroyed after the next receipt.

| Series, after the fixes below | Faults | Lost minorities | Versions | Merged updates | Payloads found in `evidence` |
| --- | --- | --- | --- | --- | --- |
| 3 replicas | 57 | 1 | 246 | 2,641 | 3,023 |
| 3 replicas, a new cluster, updates above 128 KiB | 16 | 1 | 111 | 1,210 | 1,903 |
| 5 replicas; ended at the third finding | 50 | 1 | 254 | 2,709 | 2,162 |
| 5 replicas | 30 | 2 | 174 | 1,903 | 2,827 |

No update was lost, and no version, preview or receipt was wrong. The checker detects each of 51 errors planted in a record. It also detects three faults planted in the product:
a receipt after one copy (seen in only one receipt, because the other copies are quick), no repair, and grants that outlast a revocation.

| Finding | Found by | State |
| --- | --- | --- |
| **A stalled upload hid a missing payload, and three removals of stores lost an acknowledged update** | Reading the store, and then a directed scenario. Its first version missed it, because an upload is passed on in chunks of 128 KiB | Fixed |
| **A cache served a replaced key after the command had returned** | A test under load. The first fix closed three gaps, and the record then showed the fourth | [Fixed](download-caches.md) by the checker's author, so not independently checked |
| A coordinator's replacement waits while all stores of its replica are lost | Losing two of five replicas | Documented: replace the stores first |
| `run continue` of an upgraded run kept `preview_ratio = 0` | The unchanged series | An upgrade step |

Three reports were errors of the check: the standby of an absent member in round 1, refusals beyond eight per round, which are counted without their run,
and a count of files during the harness's shutdown. Two honest clients missed 10 and 11 rounds in a row, while their uploads failed on paused or lost servers, so that they saw few of those rounds.

### Before the stores

Eight series with 735 faults, 325 key epochs, 30 revoked or replaced coordinators and 13 restores recorded 2,305 versions with 24,653 updates, without a violation.
Of 81 runs with true, false, missing and minority reports, each had the expected result or none. That record missed one fault, because all of its members were there from version 0:
a ported property test showed that [a minority could freeze the best version](paired-evaluation.md). These costs remained:

- The wait for an undecided result starts again after each outage. With a fault every few seconds, `run continue` took 258 s and 343 s, and once over 400 s. Later series inject no fault during that wait.
- Two inflated and negated deltas limit a member until round 72 at the default decay, in the screening fixture. With the discard of 0.5.0 the test required an end before round 40.
- A run that is upgraded on a plateau delivers its best version, because that becomes the start, against which there is no tolerance.

**Not covered:** partitions, power losses and therefore a missing `fsync`, clock steps, private runs, real trainers, compressed checkpoints, uploads beyond a store's memory budget, and the inclusion bound.
