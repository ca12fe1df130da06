# Independent check of a record, for 0.6.0

Models that wrote none of the checked code wrote member clients, the codecs and a checker from `docs/`. Each series records 16 such clients and two real agents,
with 131,072 parameters on one busy machine. It begins on 0.5.0 and is upgraded under load. The checker is not in the repository.

## With stores, previews and caches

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

## Before the stores

Eight series with 735 faults, 325 key epochs, 30 revoked or replaced coordinators and 13 restores recorded 2,305 versions with 24,653 updates, without a violation.
Of 81 runs with true, false, missing and minority reports, each had the expected result or none. That record missed one fault, because all of its members were there from version 0:
a ported property test showed that [a minority could freeze the best version](paired-evaluation.md). These costs remained:

- The wait for an undecided result starts again after each outage. With a fault every few seconds, `run continue` took 258 s and 343 s, and once over 400 s. Later series inject no fault during that wait.
- Two inflated and negated deltas limit a member until round 72 at the default decay, in the screening fixture. With the discard of 0.5.0 the test required an end before round 40.
- A run that is upgraded on a plateau delivers its best version, because that becomes the start, against which there is no tolerance.

**Not covered:** partitions, power losses and therefore a missing `fsync`, clock steps, private runs, real trainers, compressed checkpoints, uploads beyond a store's memory budget, and the inclusion bound.
