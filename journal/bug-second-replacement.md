# A second replacement cancelled the first, and no command could repair that

**Found by** an independent model that tested the replication on real processes, and one that tested the operator's commands.

**Symptom.** Two lost coordinators were replaced before the new ones had started. Both commands succeeded, but one lost coordinator stayed a voter that `cluster.toml` no longer listed. A mistyped address or an interrupted command led to the same state. `cluster wait` also returned before the old coordinator was revoked.

**Cause.** The leader cancelled any earlier replacement, and the command derived ids from the cluster file alone.

**Fix.** The leader refuses to replace another voter meanwhile, and accepts the old voter's or the learner's id as a correction. The command takes the members from the running cluster, so it also repairs a file that is out of step. Replicas report their unrevoked retired ids, for which `cluster wait` waits.

**Cost.** Two lost coordinators are replaced one after the other.

**Tests.** `TestPendingReplacementIsCorrectedButNotCancelled`, `TestUnfinishedReplacementCanBeCorrectedButNotCancelled`. Without the fix, 23 of 60 schedules with overlapping replacements fail.
