# After a restore with lost blobs, `status` had no warning

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** Only the restore itself warned. `cluster wait` called all nodes healthy, although `export` failed.

**Cause.** A replica tracks only the blobs that its log and its snapshot list, and the restore's entry cannot list a lost one. So the warning waited for the next periodic snapshot.

**Failed attempt.** The replica that served the restore took a snapshot at once. Another independent model showed that only this replica then kept a copy that the operator added.
An erased coordinator also did not recover while one of five was down, because it installs a snapshot without a blob only after every peer has answered.

**Fix.** With that model's patch, every replica pins and repairs the blobs of a restored state until its next snapshot lists them.

**Limit.** By reading, that wait for every peer applies again from that snapshot on, as with any lost blob.

**Rejected** without an attempt: counting the lost blobs only in `status`. The collector would delete a copy that the operator adds, because nothing would refer to it.

**Test.** `TestBlobThatEveryCoordinatorHasLostPreventsNoBackup` now also expects each coordinator's warning after the restore.
