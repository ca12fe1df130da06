# Independent check of a record, for 0.6.0

Models that wrote none of the checked code wrote member clients, the codecs and a checker from `docs/`. The checkers are not in the repository.

## After the relay of blobs and the early fill of caches

**Problem.** Relayed blobs, caches that fill before a commit, hedged uploads, uploads from the residual and the shorter replay of old logs came after the checks below, and the reference pages were shortened.
So another client, codec, trainer and checker were written from the manual. Their author had read those changes and the harness of the older reproductions, and took the layout of `evidence` and `audit` from their output.

Each server has its own network namespace. A series has 7 or 9 clients (one hostile, one late) and three real agents, of which one is pipelined and one takes no previews. Some of their steps last several rounds.
Five replicas have 1,048,576 parameters, unequal weights and updates of up to 496 KB; three have 262,144. The load average was 100 to 900 on 32 cores, so nothing here measures speed.

The promises and checks are those of the next section, without revocation and isolation, and with these differences:

- Every blob that a cache lists is downloaded at once, and must lead to a committed version. Coordinators are also asked for the manifest after the newest.
- An experiment whose version 0 has 25 MB is created while a follower is killed. Its export must equal the adapter. A build with coverage confirmed that the relay and the upload before the delta ran.
- There are twelve kinds of invalid update, updates exactly at the norm's limit, and resumed uploads.
- The residual is compared once, at the end, within 2e-7.

The 27 kinds of fault are kills, pauses, silent partitions, a muted leader, links of 1 Mbit/s, old and empty disks of stores, coordinators and whole replicas, a lost minority, and a failover in a round without a quorum. Most follow a receipt.

| Commit | Replicas and stores of each | Server faults | Kills of agents | Versions | Merged updates |
| --- | --- | --- | --- | --- | --- |
| 94c7ce38, upgraded from 0.5.0 under load | 3, 0 | 10 | 10 | 104 | 824 |
| 94c7ce38 | 3, 2 | 22 | 26 | 97 | 768 |
| 94c7ce38 | 5, 1 | 6 | 17 | 27 | 155 |
| 0bd9691b | 3, 2 | 10 | 24 | 54 | 430 |
| 0bd9691b | 5, 1 | 4 | 12 | 26 | 156 |
| 9e10d823 | 3, 2 | 23 | 25 | 87 | 694 |
| 9e10d823 | 5, 1 | 8 | 12 | 37 | 222 |
| 9c5fe267, upgraded from 0.5.0 under load | 3, 0 | 10 | 10 | 88 | 702 |
| 9c5fe267 | 5, 1 | 31 | 38 | 120 | 720 |
| 201e3871 | 3, 2 | 28 | 24 | 91 | 726 |
| 201e3871 | 5, 1 | 10 | 12 | 39 | 234 |

No update was lost, doubled or wrongly summed, and no version, preview, receipt or residual was wrong. Counting rounds under faults, a client missed at most 8 in a row, and an agent 5.
The checker detects each of 25 errors planted in a record. A build without the read barrier gave 28 violations of the version order in 35 versions.

The upgrades followed the changelog: coordinators, aggregators, `cluster renew`, agents, `cluster rotate-key`, a backup and `preview_ratio=3`. `verify` accepted each whole chain, and the agents' residuals were intact.

| Finding | State |
| --- | --- |
| A store that is cut off answered two uploads with a 503 in plain text, although every error was documented as `{code, message}` (9e10d823) | Documented, and the checker now accepts it from aggregators. A JSON refusal was rejected: the agent leaves a store only after a failure without a code, so it would keep trying that one |
| The protocol's page referred to the page on learning for `scale`, which had no formula | Added from the source. The checker recomputes it from 9e10d823 on |
| The test vector `delta` has version 1, which the encoding's page does not describe | Stated there. The only vector of version 2 is `sparse_delta` |
| An oversized update got `replay` (94c7ce38, five replicas) | An error of the check: its member was already saved in that round. No other model has reviewed this correction or the first |

**Can a cache serve an uncommitted version?** By the source, it can serve the unsigned difference or delta before the manifest commits. The round's close is committed by then, so its updates are final,
and a client uses only a blob that a manifest names. No listed blob in these records differed from the committed one.

**Not covered:** power losses, clock steps, restores, revocations, changes of the servers, results and votes, screening, private runs, lost member disks, updates above 2 MiB, relayed deltas, balance and bounded memory.
Few rounds closed below their quorum with updates, so only five rounds tested that a deadline is not shortened.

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
