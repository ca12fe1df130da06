# Independent check of 0.2.0

A model that wrote none of the product checked it against the [guarantees](../docs/guarantees.md), first at `a3254ae` and
again, after the fixes, at `e17c1c1`. No update was lost, doubled or wrongly summed. Inclusion, concealment and the report
of a lost disk have the exceptions under [What remains](#what-remains).

## Method

The client, its codec and the checker were written from `docs/protocol.md` and `docs/encoding.md`, and the trainer from
`docs/agent.md`. They share no code with the product and are not in the repository. One plan field, `decays_after_save`,
had to be read from the source. The source was then read to design the directed cases.

A fault run has 32 members, 272,048 parameters and rounds of about a second. Its members follow the schedule, upload at
once, report false times and statistics, never upload, send nearly empty, invalid or late updates, or return as a cohort.
Three are real agents, which are killed and get old or empty directories. `run update` changes the quorum,
`minimum_updates` and the weight cap midway. Servers are killed, paused, partitioned, and restarted with old or empty
disks, also while only paused replicas hold the complete log.

| Property | Check |
| --- | --- |
| Exactly once, stable receipts, late updates | Each receipt against the manifests; old updates are sent again to other replicas |
| Weighted sum, identical weights | Each delta against the sum of the sent levels; each version's digest, also in each agent's task |
| Version order, recovery before answering | Every replica's view every 50 ms, against real-time order |
| Round close | The quorum, the deadline, and no rise of the remaining time above 1.5 s |
| Admission | The refusal's code and audit record. A squared norm at the limit is saved; the limit plus 1 is refused |
| Conservation, lost member disks | Every 13th coordinate of the residual, derived from each task's start point. With a map, decay or no decay is accepted |
| Inclusion | Consecutive misses; for agents, only in runs that do not kill them |
| Concealment | `minimum_updates`, the weight cap, and the cosine of one update with the delta less the reader's own |
| Loss regression | 12 of 20 members with a rising loss pause the run after three versions; 9 of 20 do not |

The checker rejected each of 17 corrupted copies of a record, and found real faults of inclusion.

## Results at `e17c1c1`

| Run | Seed | Server faults | Rounds | Merged updates | Refusals | Residual checks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 coordinators, no map | 73001 | 65 | 152 | 2,230 | 396 | 337 | 0 |
| 5 coordinators, map, period 3 | 73002 | 57 | 150 | 2,147 | 422 | 407 | 0 |
| The same on 6 virtual machines | 73010 | 11 | 331 | 4,973 | 917 | 755 | 0 |
| Rolling upgrade from 0.1.0: 5 coordinators, 17 members | 73003 | 8 | 150 | 1,532 | 441 | 729 | 0 |
| `bench --faults`: 3 coordinators, map, 40 members | 73004 | 70 | 127 | 3,048 | 2,543 | 246 | 0 |
| `bench --faults`: 5 coordinators, no map, 40 members | 73005 | 71 | 151 | 3,624 | 1,151 | 285 | 0 |

The virtual machines had 3 partitions and 8 power losses. After all five coordinators had lost power, four recovered in 5 to
7 s without the fifth. `failover_max_seconds` was 2.6 and 2.7 on six shared cores; an earlier run there had 3.8.
Before the last commits, `bench` gave a `shard_imbalance` of 1.03 without faults, and over 265 and 295 rounds with faults a
disk use that levelled off near 40 MB and a memory use of 54 to 89 MB.

A backup, evidence and an exported adapter of 0.1.0 open, and each release verifies the other's evidence. All 42 commands
keep their flags. With `minimum_members` and `minimum_updates` at 1, the Python package of 0.1.0 passes its 13 member tests
on the new binary. An agent of 0.1.0 in a mapped run is told to upgrade.

## Found and fixed

| Fault | Before | After |
| --- | --- | --- |
| Two light members did not conceal a heavy one (5 members, weights 1:10) | cosine 0.96 | 0.80 and 0.84 in the worst round of two runs |
| A third of the members lowered the gain by skipping rounds to get reservations | 10.5 times lower | unchanged gain |
| Agents missed their reservations with `training_seconds = 0.05` | 27 rounds in a row | 7 |
| `run create` of 0.1.0 made a run without `minimum_updates` or a weight cap | 1, no cap | the defaults |
| Catch-up at 1.09M parameters and 8, 4, 2.4 and 1.6 Mbit/s, over the dense size | 0.91, 1.04, 1.21, 1.49 | 0.88, 0.93, 1.00, 1.14 |

## Changed tests

The limits and seeds of `test/faults` and of the replication simulation are as strict as in 0.1.0. Tests that set
`minimum_updates = 1`, or release heavy members first, keep their assertions. Four gaps were closed: no fault test had a
coordinate map; the inclusion test's workload had been eased after a real failure; screening had lost its honest start and
700 of its 1,000 rounds; and nothing tested error feedback at the default decay. The two tests that had failed with a
race-built server passed one such run after the inclusion fix.

Still weaker: the screening test of repeated spikes has no replacement, the load generator's share of zeros is no longer
asserted, and the catch-up test allows twice the dense size when a delta takes 0.8 of a round.

## What remains

- **A client that trains on after its round has closed can miss 10 rounds in a row** (seed 73018: 10 s of training, 13 of 15
  members uploading at once). It regains only a tenth of a cycle per round. `docs/protocol.md` now says to stop; that of 0.1.0 did not.
- **An agent of 0.1.0 that clips is excluded from a new run without a map.** Three of three missed 10 or more rounds in a row
  with `norm_bound` and a hint to upgrade (seed 73017). Upgrade the members before creating a run.
- **An old member directory that knows the last saved update loses later deltas unreported:** 18 times, against 82 reported
  losses. Nothing was merged twice.
- **Three sparse updates conceal little.** After subtracting its own, a member reads 96% of another's levels exactly, though
  not which of the two others sent each.
- Catch-up exceeds 1.25 times the dense size when deltas take most of the link; `docs/performance.md` has the figures.
- A settings file from `run defaults` of 0.1.0 is refused until `minimum_members` is raised.
- `status` printed a held-out loss that only 2 hostile members of 32 had reported.

Not checked: the figures in the docs, learning, document reading, differential privacy, revocation, and 40M parameters.

## Wrong guesses

- The checker first required a round without a quorum to stay open for its whole deadline, and reported 3.86 of 4 s. The deadline
  counts from the previous close, by up to a tenth. The docs now say so, and the checker allows it; the shortest was 3.62 s.
- Two `bench --faults` runs failed with I/O errors after a power loss. A mount namespace of the check's own harness held their
  loop disks. Without it the same seeds passed.
