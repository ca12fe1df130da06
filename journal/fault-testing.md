# Checking the guarantees under faults

**Problem.** Five promises must hold while machines fail. Tests written with the servers share their blind spots, so the
checker was written from the promises and the wire protocol before the servers existed, and the servers have no test hooks.

## The checker

A general linearizability checker searches for an order, which is exponential and needs the whole history. Here the manifests
state the order, so each promise is a direct comparison, and a round's record is dropped once its version is checked. A
submission stays with its client, so a resend 1,000 rounds later is still compared with its first receipt.

Each version is compared with the *downloaded* previous version plus a float64 sum, not with a float64 run from version 0.
The tolerance is then two float32 roundings and does not grow with the run: four units in the last place of one weight fail.
The same holds for an agent's residual, whose ledger uses the trainer's deltas and the manifests, not the agent's records.

A scale in (0, 1] was all that the first version checked, so a cluster could have dropped a round with a scale of 1e-30. The
checker now derives the scale from its own sums.

## The faults

| Need | Options | Choice |
| --- | --- | --- |
| Power loss, full disk | A FUSE file system: strictest, but a library and a file system of our own in the binary. A hook in the write path: tests only what goes through it. ext4 on a loop device with `EXT4_IOC_SHUTDOWN`. | ext4: a real kernel and about 140 lines. Mounted with `commit=3600,noauto_da_alloc`, so that nothing flushes by itself. It needs root, and can miss a directory `fsync`. |
| Partitions | Network namespaces need root. | One CONNECT proxy per process, through the product's own `proxy` setting |
| A kill at an exact point | Failpoints in the servers | Hold the members, the replies or the aggregators until the cluster is at that point, and assert that it is |
| Wrong sums | A switch in the aggregator | The harness serves the aggregator's code behind a filter, with its credentials |

## Can the tests fail?

Each row is a build with one deliberate bug.

| Bug | Result |
| --- | --- |
| No `fsync` of blobs | `TestAllServersLosePower`: the round can never be merged |
| No `fsync` of the log | `TestAllServersLosePower`: the run is gone |
| No `fsync` of the residual | Schedule: an agent discards its residual although its disk was intact |
| No read barrier | Schedule: version 0 is read after version 1 |
| No checksum of the sums | Schedule: a weight differs from the float64 sum |
| A closed round still saves | `TestLeaderDiesBetweenCloseAndPublication`: 400 updates with a quorum of 240 |
| A restart resets the round's clock | `TestDeadlineSurvivesRestartsWithWrongClocks`: the remaining time rises from 10.7 to 14.7 s |
| One coordinate of a delta is dropped | Conservation, at the first task |
| A saved update is subtracted twice | `TestAcknowledgementLostOnSlowLink`: conservation |
| Recovery does not wait for all peers | `TestReplicaWithLostDiskDoesNotFormMajority` |
| A recovering replica votes for a candidate that is behind | **Missed** by the schedule. It needs the current replica to fail between the probes and the election, which is left to the deterministic simulation. The miss prompted the directed test in the row above. |
| An update that a manifest lists returns to the residual | **Missed** by `TestAcknowledgementLostOnSlowLink`, whose agent gets its receipt on the retry. That path belongs to `TestManifestResolvesAnUpdateWhoseReceiptNeverArrives`. |

Members leave a cut-off replica at its first error, so their reads would rarely meet a stale one. A probe therefore reads
from every replica 20 times a second.

The nine fuzz targets of the codec, the checkpoint, the protocol, the aggregator and the log ran for ten minutes each on one
core of a busy machine (1.8 to 6.2 million inputs) without a finding.

## Bugs found

**A follower that could hear but not speak.** In the first fault run at 40M parameters, acknowledgements stopped for 29 s
when peers could not connect to a follower. Replicas pull their messages, so it still heard the leader and kept it, while
its proposals waited in a queue that nobody read; its heartbeats kept the members attached until the 30 s commit timeout.
Members that run on their own had hidden this: the others kept rounds going, so the pause stayed under 5 s. Such a follower now fails
its requests. `TestUploadsLeaveCutOffReplica` failed with 29.9 s before the fix. The first long run (3 replicas,
seed 11: 1,000 rounds, 340 faults, no violation) predates the fix. These faults took up to 39 s in it, and one member missed
40 consecutive rounds, probably for this reason; afterwards the worst is 4. The pause is a figure of the whole cluster, so
read `longest_missed_streak` beside it.

**A round's remaining time rose** from 1.3 to 4.7 s after three of five replicas were killed. The survivors had counted the
outage, the restarted leader had not, and a client saw both. Followers now commit their count too; see
[round-state.md](round-state.md). The first regression test passed on the faulty build, because a survivor always won the
election. `TestRemainingTimeDoesNotRiseAfterLossOfMajority` keeps the survivors away until a restarted replica leads.

**In the harness: a partition that blocked writes.** With five replicas, a third of the members hung on an isolated one for
ever. The simulated link blocked every write, including the alert that TLS sends when a client abandons a request, whereas a
real socket buffers it. The link now has a send buffer. The stall detector had not fired because the other members kept
rounds going; it now also watches the oldest unanswered upload.

**In the checker: a false violation** with 10,000 members: "0 at index 32993133, expected -9.28e-20". The reference added
`level * step` per update, which leaves a rounding error where the levels cancel, and a weight of exactly 0 has no tolerance
for it. It now adds the integer levels, which is exact, and multiplies once. The tolerance did not change.

**In the test: no progress on a starved machine.** With four tests at once on two shared cores, `TestLeaderDiesAfterCommitBeforeReply` committed fewer than 60 updates in two minutes.
The first guess was that handshakes and Raft compete for the cores. Commit `ae4b8eb` ran the tests with 400 members one at a time, which only hid the condition, so they run in parallel again.
[The test let no member repeat its upload](bug-dropped-replies-test-on-two-cores.md).

## Further runs

- An independent model once saw rounds stall around `replace-coordinator` with five replicas, and lost the evidence. It did not recur in 76 replacements under load, each with one other
  coordinator killed, paused, cut off or rebooted; the longest time between two versions was 8.9 s. `TestReplacementToleratesOneMoreFault` allows a pause of 6 s and runs 60 seeds.
  That limit is no bound, because elections are random: of 1,800 seeds, seed 373 fails it with 6.4 s, from four split votes in a row. All others pause for at most 3.5 s.
- Five replicas at `fcd9809`, with the long run's flags and `--duration 17m --seed 15`: 1,163 rounds, 299 faults, no violation,
  longest failover 1.9 s, memory 91 to 116 MiB.
- Eight separate machines in three sites at `317e132`, 400 members and 40M parameters: 18 rounds under 27 faults (power loss of
  one and of all coordinators and of aggregators, two-way and one-way partitions, pauses), no violation.

## Input/output errors after a power loss

The remounted disk answered `input/output error` in runs as root on two cores. The core count was a wrong lead: the
power-loss tests passed under `taskset` on two cores, as did 30 repetitions of the disk test. One `unshare --mount` between
the mount and the power loss reproduces the error every time. The new namespace copies the mount, so `umount` succeeds
without ending the file system, and `mount -o loop` reuses the loop device and its superblock, which is still shut down.
No Go test created a namespace, so the failing runs must have shared their machine with a program that did.

A new loop device would leave two superblocks on one image, and a copy of the image lengthens the outage with the disk's size.
Deleting the mount point detaches it from all namespaces, and is what the test bed does now.
