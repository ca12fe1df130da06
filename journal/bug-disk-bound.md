# Backups and catching up exceeded the documented disk bound

**Found by** an independent model that tested the replication on real processes.

**Symptom.** After nine backups a replica held 1,185 MiB with 160 MiB retained. A returning replica needed space for two snapshots' blobs, and otherwise never caught up.

**Cause.** A backup and a staged blob were pinned for an hour. The old snapshot's blobs were pinned until the new one was durable.

**Fix.** Those pins end with the last download or the committed command, and a backup's also after 5 idle minutes; the same run now holds 448 MiB. When the disk refuses a blob of the leader's snapshot, the replica unpins what only its old snapshot refers to. The committed state no longer retains those blobs. Those of log entries stay, because a follower may need them.

**Cost.** Until it has caught up, such a replica's old snapshot is incomplete.

**Tests.** `TestBlobLeaseEndsWithItsLastUseOrItsTimeout`, `TestCatchUpNeedsNoSpaceForTwoSnapshots`.
