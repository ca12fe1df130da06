# A leader that could not read or write blobs kept the leadership

**Found by** an independent model that tested the replication on real processes.

**Symptom.** One blob with the wrong owner, a frozen blob volume, or exhausted file descriptors stopped all rounds, while `cluster wait` succeeded.

**Cause.** The core saw only the log's writes and its own fetches. Only three read errors counted as damage.

**Fix.** The blob store reports its failures and its oldest operation, whichever caller met them. A failure, or an operation of 10 s, is a disk error; one of 3 s counts as the leader's latency. Every read error but a lack of resources is damage, which a peer's copy repairs. A leader also rebuilds its own damaged checkpoint, and a hung follower no longer keeps the leader's snapshot pinned; both were found by reading, and the former has no test.

**Cost.** One transient failure moves the leadership, and is shown for 5 s.

**Tests.** `TestLeaderWithHungBlobVolumeTransfersLeadershipAndReportsIt`, `TestLeaderWhoseRepairCannotBeWrittenTransfersLeadership`, `TestUnreadableFileIsCorruptAndIsReplaced`, `TestHealthReportsFailuresOfEveryCaller`, `TestHungFollowerDoesNotKeepOldSnapshotOnLeader`.
