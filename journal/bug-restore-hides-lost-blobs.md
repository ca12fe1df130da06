# After a restore with lost blobs, `status` had no warning

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** Only the restore itself warned. `cluster wait` called all nodes healthy, although `export` failed.

**Cause.** A replica tracks only the blobs that its log and its snapshot list, and the restore's entry cannot list a lost one. So the warning waited for the next periodic snapshot.

**Fix.** The replica that serves such a restore takes a snapshot at once. The others still report the loss at their next one.

**Rejected** without an attempt: counting the lost blobs only in `status`. The collector would delete a copy that the operator adds, because nothing would refer to it.

**Test.** `TestBlobThatEveryCoordinatorHasLostPreventsNoBackup` now also expects the warning after the restore.
