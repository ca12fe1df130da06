# A restore made a replaced coordinator valid again, and the operator's commands obeyed revoked coordinators

**Found by** two independent models that tested the operator's commands.

**Symptom.** After a backup, a replacement and a restore, the old certificate was accepted and no command could revoke it. Separately, a server with a revoked
certificate received a third of the operator's commands, which then reported changes that never happened.

**Cause.** The revocation of a replaced coordinator was only in the replicated state. The operator's own directory had no revocations at all.

**Fix.** `cluster wait` stores the committed revocations in the cluster directory, and every command loads them. The leader commits whatever its
`revocations.json` has and the state lacks, which also covers removed aggregators. `cluster revoke` accepts a coordinator that has left the cluster.

**Cost.** One more request in `cluster wait`. Changes to members have [their own record](bug-member-changes-lost-in-restore.md).

**Tests.** `TestRevocationOfReplacedCoordinatorOutlastsRestore`.
