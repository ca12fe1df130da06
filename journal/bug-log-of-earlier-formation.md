# A log from before a restore, or from another cluster, replaced or joined the current one

**Found by** an independent model that tested the replication on real processes.

**Symptom.** With a higher term, one old disk became the leader and its snapshot replaced the restored cluster's state. With an equal term, it joined and showed members the old run. A second model showed the first case with the directory of another cluster.

**Cause.** Every formation of a cluster starts at term 1 and index 1, and Raft assumes that equal positions mean equal logs.

**Fix.** The leader commits an entry with a random id, which snapshots keep and every message carries. A log without an id says up to which index it has none, so a long log of 0.4.0 conflicts with a new formation, whose id is at about index 3.

- Messages of a conflicting log are ignored, and its report has no position. It counts as an answer only if a majority has the id that the recovery follows. So the old log never recovers, and an empty disk never follows it.
- The replica exits only when it hears a conflicting leader. Exiting earlier would leave two rebooted peers of three without the answer that they need.
- The entry waits until every member runs a release that knows it, because 0.4.0 would drop the id from its snapshots.
- `cluster.id` refuses another cluster's directory before its state is loaded, which would already have stored that cluster's revocations.

Rejected by reasoning: a first term taken from the wall clock makes safety depend on the clock; an id derived from the first command is unknown in compacted logs of 0.4.0.

Not detected: a log of 0.4.0 from an earlier formation that ends before the index at which an upgraded cluster got its id. It has no mark that differs from a lagging replica's, so only the comparison of terms applies.

**Cost.** One entry per cluster, and two integers per message. Once the entry is committed, 0.4.0 cannot run the log, as after the upgrade of the state.

**Tests.** `TestLogOfEarlierFormationStopsItsReplica`, `TestFormationIDWaitsForEveryMemberToBeUpgraded`, `TestLogOfAnotherClusterIsRefused`. Without the fix, 112 of 120 schedules with such disks lose data.
