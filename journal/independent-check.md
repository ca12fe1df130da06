# Independent check of 0.4.0 on separate machines

A model that had written none of the product repeated the [check on one machine](#independent-check-of-040-on-one-machine), with its clients and checker and with new seeds.
No saved update was lost, doubled or wrongly summed. One fault of revocation is fixed. The checker also reported two stated limits, which were fixed later ([marks](state-marks.md#only-the-cluster), [restarts](restarted-agents.md)):
one member's delta was lost unreported, and a trainer with very long steps missed over 10 rounds after its restart.

## Method

A fault run has 3 or 5 coordinators and 3 aggregators, each on its own virtual machine. Three machines run 12 or 14 real agents, and two the wire clients.
Rounds are pipelined and planned for about 1.1 s, with a deadline of 8 s. The runs with 3 coordinators have 576,000 parameters, and the others 131,200.
Each pair of fault runs shared its machines and faults.

- A power loss drops the unsynced writes and the runtime directory. It hits all coordinators, all aggregators, all agents or one machine, and once all three groups together.
- Partitions are symmetric, one-way or without a majority. The leader and whole machines are paused, and wall clocks step by up to 5 hours in both directions.
- Coordinators return with old or empty disks, also two of five at once, or while the others lag or are paused. Agents are killed and restored as before.
- The map has the `factors` format. The first of eight tensors is hot, and gets 50% to 98% of the entries.
- Two agents have their own privacy budget. Their trainers also offer deltas without an entry in the ledger.
- The first certificates of a coordinator and an aggregator keep sending requests for merges, blobs and heartbeats. Before the revocation these pass the access check.

## Runs

| Seed | Commit | Coordinators, members | Power losses, partitions, pauses, clock steps, lost disks | Member faults | Rounds | Merged updates | Residual checks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 92001 | `c8404f1` | 3, 34 | about 8, 3, 2, 6, 1 | 319 | 265 | 5,374 | 4,355 | 2 of revocation |
| 92002 | `c8404f1` | 5, 100 | the same | 313 | 286 | 17,160 | 4,422 | 0 |
| 92003 | `c8404f1` | 3, 19 | none | 0 | 1,015 | 12,180 | 4,501 | 0 |
| 92004 | `8a617b1` | 3, 34 | 15, 6, 5, 4, 4 | 229 | 216 | 4,353 | 3,498 | 0, after a correction of the checker |
| 92005 | `8a617b1` | 5, 400 | the same | 263 | 162 | 38,875 | 2,460 | 1 of conservation |
| 92006 | `91a3dcc` | 3, 36 | 13, 5, 4, 4, 3 | 243 | 217 | 4,564 | 4,069 | 2 of inclusion |
| 92007 | `91a3dcc` | 5, 150 | 14, 5, 4, 4, 4 | 239 | 218 | 19,530 | 3,964 | 2 of inclusion |

The first two runs had server faults only in their last third. With 400 members the clients' machines were saturated, so no run measures speed.

- After the fix, none of 91,469 requests with a revoked key was served. The agents refused all 1,545 private deltas without a ledger entry.
- In one late merge of each run, the busiest aggregator had at most 1.10 times the mean number of entries, by the status.
  Over the run without faults, the three read 39.3 to 40.5 MB, by the kernel's count.

| Peak MiB in each fifth of the run without faults | Memory | Disk |
| --- | --- | --- |
| Leader | 48, 46, 47, 48, 49 | 10.6, 11.1, 11.4, 12.2, 13.1, with manifests and the audit log |
| An aggregator | 28, 28, 27, 28, 30 | none |
| A pipelined agent | 31, 32, 31, 31, 31 | 3.3, 3.6, 4.3, 4.2, 5.3. Its `state.db` keeps every receipt, and ended at 2 MiB |

## Violations

- **Fixed: aggregators obeyed a revoked coordinator** until their next heartbeat. They now [hold a lease](revocation.md#aggregators-that-have-missed-a-revocation).
  The checking model wrote that fix, and no other has reviewed it.
- **One delta was lost unreported.** The agent accepted it just as the cluster lost its quorum. The directory was then restored, and a power loss
  erased the runtime directory before the agent restarted, so no copy of the mark was left. Without that delta and restore, the whole record passes.
  Preventing it would mean accepting no delta without a quorum.
- **A trainer with 20 s steps missed up to 17 rounds in a row around its machine's power losses.** A restarted agent sends nothing before its trainer's
  first delta. Otherwise this trainer, which waits for versions, was saved in every third or fourth round. Only the last two runs had it.
- Not a violation: one restore can be reported up to three times within a second, probably because requests of the killed process commit late.

**The correction of the checker.** Seed 92004 first had a violation of conservation. A power loss had ended the harness between a restore and
its record; the agent had declared that loss. The checker now counts a restore that was begun, and still requires its report. The same record was checked again.
The 25 altered records were not checked again with it.

Not checked: upgrades, runs that require privacy, the noise itself, documents, real learning, slow links and 40M parameters.

## The CUDA path

It was read against the sources of PyTorch 2.16, transformers and Opacus. It was not run, and the tests of these fixes mock CUDA.

| Part | Finding |
| --- | --- |
| Device index | Fixed. The device had no index, and transformers copies a checkpoint that is already quantized in threads, where that means GPU 0 |
| Collectives | Fixed. A process whose GPU was unusable fell back to the CPU, and would have reduced with Gloo while the others wait in NCCL. Waits for the agent use a Gloo group, so NCCL's timeout covers only the skew within a step |
| Out of memory | It ended with a traceback, and now with the remedy. The batch is not reduced automatically, as it is on a CPU |
| Pipelined loop | No mixed devices. The reference vector is on the CPU, so a submission copies the adapter to the host three times. A step's time omits the kernels that are still queued, which the next step's copy of its input waits for |
| Dense and low-rank map, calibration | No mixed devices. The map moves to the GPU at its first use, and its file is written from the CPU |
| Private steps | Each example waits for the GPU when it copies its input and reads its loss, and Opacus clips with several kernels per tensor. That is correct but probably slow, and is left until it can be measured |

# Independent check of 0.4.0 on one machine

A model that wrote none of the product checked it on one machine while the release was still changing, up to `f26390d`.
No update was lost, doubled or wrongly summed, and every residual matched. The [check of 0.3.0](#independent-check-of-030) follows below.

## Clients and checker

The wire client and its codec follow `docs/protocol.md` and `docs/encoding.md`, and the trainer follows `docs/agent.md`. The pipelined requests
had no documentation yet, so they were taken from the source and later compared with the page. Nothing shares code with the product or is in the repository.

A run has 16 wire clients, 9 real agents, 131,200 parameters and the default pipelined rounds of about 1.1 s, with a duration and a deadline of 8 s.
Three clients follow the docs of 0.3.0, three trainers use its API, and one agent is its binary. Others upload at once and report 500 s steps,
upload late, never or invalidly, or have steps of up to three rounds.

- Servers, each in its own network namespace, are killed, paused and partitioned, also in one direction. Coordinators get old or empty disks, also while
  only lagging or paused replicas remain. Up to all three download caches are lost.
- Agents and trainers are killed, mostly within milliseconds of a submission. Agents are paused, cut off, told to discard, and get old or empty directories.
- The operator, the monitor, a member, an aggregator and a coordinator are revoked. The first three keep sending requests.
- An upgrade replaces one server at a time and then the agents. Afterwards the old evidence is verified, both releases' exports are compared,
  the old backup is restored and continued, and a run is created from the old export.

| Promise | Check |
| --- | --- |
| Exactly once, stable receipts, late updates, admission | Each receipt and refusal against the manifests and the audit log; each merged update's signature and bounds |
| Weighted sum, identical weights | Each delta against the decoded updates; the digests of each version, of the agents' vectors and of cached downloads |
| Version order, recovery | Every replica's view every 50 ms, in real-time order; one manifest and one descriptor per round |
| Round close, duration | The quorum, or the deadline less 0.5 s; no rise of the remaining time above 1.5 s; the announced last round is the last |
| Conservation, lost disks | Every 13th coordinate of each start point, against all orders of deltas, updates and decays that the record allows |
| Inclusion, concealment | Consecutive misses outside a member's own faults; `minimum_updates` full updates of equal weight |
| Result | Members report the last two versions as damaged; `export` and the agents must deliver one earlier version |
| Learning | Each version improves a synthetic linear objective |

The checker rejected each of 25 altered copies of a record.

## Runs

| Run | Commit | Seed | Server, member faults | Rounds | Merged updates | Residual checks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 coordinators | `f6b4a4e` | 91001 | 40, 143 | 156 | 2,340 | 1,771 | 0 |
| 5 coordinators | `2206fbe` | 91002 | 46, 151 | 172 | 2,580 | 2,008 | 0 |
| 576,000 parameters, no decay | `67dc58e` | 91011 | 45, 167 | 168 | 2,520 | 1,990 | 0 |
| 3 coordinators | `9fd8407` | 91012 | 39, 137 | 156 | 2,340 | 1,733 | 0 |
| 5 coordinators | `b409921` | 91018 | 43, 138 | 168 | 2,520 | 1,800 | 0 |
| 3 coordinators | `f26390d` | 91019 | 16, 47 | 63 | 945 | 794 | 0 |
| From 0.1.0, with faults while two releases run | `9fd8407` | 91015 | 30, 23 | 69 | 1,029 | 669 | 0 |
| The same from 0.2.0 | `9fd8407` | 91014 | 32, 35 | 116 | 1,740 | 1,164 | 1,283, from two descriptors |
| The same from 0.3.0 | `9fd8407` | 91013 | 30, 25 | 112 | 1,680 | 1,077 | 1,121, from two descriptors |
| From 0.2.0, after the fix | `b409921` | 91014 | 33, 35 | 115 | 1,725 | 1,180 | 0 |
| From 0.3.0, after the fix | `b409921` | 91013 | 33, 25 | 118 | 1,770 | 1,179 | 0 |
| From 0.1.0, every round closes at its deadline | `2206fbe` | 91006 | 7, 0 | 27 | 547 | 288 | 2 honest members suspended |
| The same from 0.2.0 | `2206fbe` | 91007 | 7, 0 | 30 | 649 | 370 | 0 |
| The same from 0.3.0 | `2206fbe` | 91008 | 7, 0 | 30 | 650 | 371 | 0 |

Revocations and upgrade steps count as server faults. In the first five runs no live member missed more than 3 rounds in a row, all losses
in 103 restored directories were reported, and none of 69,343 requests with a revoked key was served.

## Faults that were fixed

- **Replicas of two releases signed different descriptors for one round.** An upgraded leader put `round_change` and `noise_tokens` into the plan, and
  earlier replicas dropped them. Replaying old logs cannot show that. A test now compares every field of the plan with the released ones.
- **A slow member was paused again after the operator had set the speed that it asked for.** It took no reservation until its next measurement, so an
  early quorum kept the rounds short and it lost its progress. In rounds without training time, 3 of 10 runs exceeded 2.34 dense sizes.
  After the fix four runs took 1.30 to 1.97. A fifth still exceeded the limit, because it had spent 1.53 before its first report, on a machine so busy that the link nearly followed the run.

## Tests changed since 0.3.0

The seeded fault schedules and the restart tests run pipelined rounds, with a pipelined trainer on each agent with an even id. The directed leader
and server tests run in lockstep, as before.

| Weaker or missing | Now |
| --- | --- |
| `training_seconds = 0` came to mean a derived time, so three catch-up tests lost their shortest rounds | Restored. The slowest link takes 1.36 to 1.84 dense sizes in place of 1.10 |
| The catch-up limit rose from 1.25 to 2.34 dense sizes. That is 10 of the promised 15 minutes, but bytes do not bound the time of a paused download | The test also requires no pause and a saved update. The test of a link that cannot follow has 1.25 again |
| The test of link jitter, and the property test of uneven contract counts, had no replacement | Both are replaced |
| No fault test or round invariant used the derived round length or `minimum_updates` | One of each does |
| A pipelined agent was never killed while it wrote a task, a version or a checkpoint | It is |

The history checker follows the new rules for weights and decay. It skips sums only with several generators, and now takes the order of a delta and a
timer's update from the agent's ledger. The replay digests omit two fields that nothing reads. The tests of level-1 clients went with that feature.
Only a benchmark has the catch-up at the reference size, with a map, and its effect on the others' rounds.

## Open findings

- **Screening suspended honest members with small updates**: two with a sixteenth of the others' deltas under default settings (seed 91016, `9fd8407`), and
  two light members in a run of 0.1.0. Their entries are rounded up to one level, and later updates send the excess back with the opposite sign.
  With the new screening at `f26390d`, one run of that seed had no suspension. The rounding is unchanged, and the run of 0.1.0 was not repeated.
- A trainer that waits for versions and has steps of 17 rounds missed 16 in a row. A pipelined one with such steps was saved on time.
  The agent sent only one update per delta for it, and took it for idle after 10 s. Both are fixed and have directed tests; this check was not repeated.
- A coordinator without `revocations.json` that reaches no informed peer cannot know of a revocation, so it serves its health and the peer protocol to that
  certificate. Refusing all peers would prevent a recovery. By the source, it drops Raft messages until its own probes are answered.
- On the overloaded machine, rounds without a fault lasted up to 1.43 times their planned length.

Not checked: separate machines, power losses, clock steps, real learning, the new map format, balance, bounded memory and disk, documents,
differential privacy, and that a revoked node is refused.

**Wrong guesses.** The first upgrade runs reported unequal weights and killed processes; both were errors of the check. The fix of the slow member
seemed to fail, because the test had started a stale binary; those runs are among the 10 above.

# Independent check of 0.3.0

A model that wrote none of the product checked it against the [guarantees](../docs/guarantees.md), first at `d6ba547` and
again, after the fixes, at `97a404f`. No update was lost, doubled or wrongly summed. A minority could steer or stall a run in three
ways, which are fixed. Inclusion, delay and concealment have the exceptions under [What remains](#what-remains).

## Method

The client, its codec and the checker were written from `docs/protocol.md` and `docs/encoding.md`, and the trainer from
`docs/agent.md`. They share no code with the product and are not in the repository. The source was then read to design the directed cases.

A fault run has 32 or 35 members, 272,048 parameters and rounds of about a second. Its members follow the schedule, upload at
once, report false times and statistics, never upload, send nearly empty, invalid, late, random or opposed updates, or return as a cohort.
Two or three are real agents, which are killed and get empty or old directories, half of the old ones without their runtime directory. `run update` changes the quorum,
`minimum_updates` and the weight cap midway. Servers are killed, paused, partitioned, and restarted with old or empty
disks, also while only paused replicas hold the complete log. All of it ran in network namespaces on five shared cores.

| Property | Check |
| --- | --- |
| Exactly once, stable receipts, late updates | Each receipt against the manifests; old updates are sent again to other replicas |
| Weighted sum, identical weights | Each delta against the sum of the sent levels; each version's digest, also in each agent's task |
| Weight limits, suspensions | A manifest has the weight of the member's views, and no update sent after a view with weight 0 |
| Version order, recovery before answering | Every replica's view every 50 ms, against real-time order |
| Round close | The quorum or 90% of the deadline, so every early empty close is reported; no rise of the remaining time above 1.5 s |
| Bounded delay | Without faults, a punctual quorum's round lasts at most 110% of the cycle plus 0.25 s for commits |
| Admission | The refusal's code and audit record. A squared norm at the limit is saved; the limit plus 1 is refused |
| Conservation, lost member disks | Every 13th coordinate of the residual, derived from each task's start point; an audit record for each restore that lost a delta |
| Marks | Each reply and each later view against the acknowledged marks |
| Inclusion | Consecutive misses; for agents, only in runs that do not kill them |
| Concealment | `minimum_updates`, the weight cap, and three updates with three quarters of the largest weight |
| Loss regression | 12 of 20 members with a rising loss pause the run after three versions; 9 of 20 do not |

The checker rejected each of 19 corrupted copies of a record.

## Results at `97a404f`

| Run | Seed | Server faults | Rounds | Merged updates | Refusals | Residual checks | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 coordinators, no map | 82001 | 64 | 163 | 2,478 | 447 | 349 | 0 |
| 5 coordinators, map, screening | 82002 | 59 | 160 | 2,468 | 37 | 164 | 0 |
| Rolling upgrade from 0.1.0, 5 coordinators | 82003 | 8 | 110 | 1,122 | 168 | 281 | 4, by agents of 0.1.0 |
| Rolling upgrade from 0.2.0, 5 coordinators, map, screening | 82004 | 8 | 117 | 1,513 | 184 | 102 | 0 |
| `bench --faults`: 5 coordinators, no map, 40 members | 82005 | 46 | 93 | 2,232 | 827 | 175 | 0 |
| The same at `fccdd86`: 3 coordinators, map | 81005 | 50 | 92 | 2,208 | 2,172 | 178 | 0 |

The four are restores that an agent did not report before its own upgrade. Both upgraded runs completed, each release verified the
other's evidence, and their exports were identical. In the first two runs, agents reported 49 lost or restored directories and missed none.

At `affd0fa`, or with the same fixes applied to `d6ba547`:

| Case | Result |
| --- | --- |
| 8 of 20 members are silent, late or lie; cycle of 2 s; disks in memory | Rounds last 1.096 cycles in the median and at most 1.131, in 89 rounds |
| 9 of 20 members send marks in a loop: 72,031 answered in 1,220 rounds | Memory stays at 32 to 45 MiB. The disk grows from 9 to about 17 MiB in the last 1,050 rounds, manifests and audit log included |
| Real agents among members that upload at once, `training_seconds = 0.05` | At most 4 misses in a row in 481 rounds |
| Catch-up at 1.09M parameters and 8, 4, 2.4 and 1.6 Mbit/s, the slowest supported link | 0.85, 0.92, 1.02 and 1.18 times the dense size; at most 1.17 with three restarts at 4 and 2.4 Mbit/s |

At `d6ba547`, a level-1 client that trains on after its round has closed missed at most 4 rounds in a row (seed 73018; 10 in 0.2.0),
and a backup of 0.1.0 was restored and verified. Only 0.2.0 was checked on separate machines: 331 rounds on six, with 3 partitions, 8 power losses and no violation.

## Found and fixed

The first and third have one cause: 35% of the roster, uploading at once, are most of a 60% quorum, so a median over one round is theirs.

| Fault | Before | After |
| --- | --- | --- |
| 7 of 20 members set round 2's step and bounds; a low value made it close early and empty | `norm_bound` 16,600 or 1.5e-9 in place of 1.99 | 3.98 or 0.41; no early close |
| 3 heavy members of 7 stalled the run, because 2 honest ones were too light to count | 20 of 20 rounds empty | every round saves |
| 7 of 20 members signed tiny norms, so that honest updates were oversized | 11 weight limits on 13 honest members; the 7 had up to 93% of a round | no limit |
| A follower answered a new mark with the previous one | about 185 mismatches in 1,104 replies | 0 in 3,508 |
| A lost `exclusions.txt` counted as a deletion of its patterns | training continued | refused |

## Changed tests

`test/faults` and the replication simulation are unchanged since 0.2.0. The tests of catch-up, concealing weights, restored
disks and the load generator's zeros are stricter, repeated spikes have a test again, and each removed document test has a
replacement that is as strict. These are weaker:

- The history checker accepts any weight down to 1, for the rest of the run, for a member that was limited once. It would miss a limit that never ends.
- The test of false cycle times has a cycle of 1 s in place of 0.5 s, where every third round can now last 1 s.
- One update may now suspend a member if it is its first, and the gain may rise during the annealing. Both are intended and have tests.
- The test of honest cohorts asserts no suspension, but nothing about weight limits.
- The private member's restore test accepts the agent's refusal, so no assertion names the trainer's own check of the last saved round.

Three Python changes of 0.2.0 had no review before:

| Change | Finding |
| --- | --- |
| Logits within a tolerance in place of equal bits | Weaker, but sufficient. A 1% error in LoRA B exceeds it 250 times in float32 and 2.5 times in float16; bfloat16 detects 10%, not 1%. The real error was at most 0.11 of it |
| Lower bound against the PRV accountant, from 0.6 to 0.5 epsilon | Fitted to the result (0.58 at epsilon 1, 0.83 at 8). It bounds only excess noise; the upper bound, which is the privacy claim, is unchanged |
| The ablation of step-size control runs without whitening | Valid, because its two runs differ only in the control. With whitening, the test shows only that the rate falls, not that this is needed |

## What remains

- **A level-2 client that trains on after its round has closed missed 10 rounds in a row** (seed 81019). `docs/protocol.md` tells it to stop.
- **Inclusion has little slack in short cycles.** On saturated cores, four clients that ignore the target time needed about 1.0 s of a
  cycle of 0.86 s, and missed up to 14 rounds in a row (seed 81004 at `d6ba547`). By the guarantees they were not live. With less load, at `affd0fa`, they missed 3.
- **The 110% bounds the reservations, not the commits after them.** On a shared disk, 11 of 294 punctual rounds exceeded the check, by up to 1.6 s after the expiry.
- One delta is lost unreported if the runtime directory is lost too, before the cluster has its mark. That happened once, at `d6ba547`.
- 7 of 20 members can halve round 2's gain, which recovers by round 11. Seven sign flippers kept most of their weight for 17 rounds.
- **Few sparse updates conceal little.** After subtracting its own from a sum of five, a member read 98% of another's levels exactly, though not who sent each.
- A settings file from `run defaults` of 0.1.0 is refused until `minimum_members` is raised.

Not checked: separate machines, the figures in the docs, learning, document reading, differential privacy and 40M parameters.
Revocation, stalled uploads and round 1's stopped clock have only the product's own tests.

## Wrong guesses

- The long rounds looked like a missed timer. The same seed in memory had none, and a probe's `fsync` stalled at exactly the times of those on the disk.
- The first run of seed 82001 stopped at version 43 and failed the check. The harness's shell had exited, and `SIGHUP` had killed the paused
  coordinator with the only complete log. The other two rightly waited, and the cluster recovered within a second of its restart. The table has the second run.
- The client's first marks were refused, because it took `nonce` for a 64-bit number. It has 32 bits.
