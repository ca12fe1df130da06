# One lost blob prevented every backup

**Found by** an independent model that checked the operator's commands, from a lead of the replication fixes.

**How it showed.** With one old manifest deleted on all three coordinators, `cluster wait` printed only "All nodes are healthy", and `cluster backup` exited with 3 after 7 s
and advised a repetition. Manifests are permanent, so no later backup could have succeeded.

**Cause.** A coordinator answered `unavailable` although every replica had said that it lacks the blob, and a restore needed every blob of the state.

**Fix.** That answer is `not_found`. The backup lists the blob in `lost_blobs`, copies all others and exits with 5, and the restore accepts exactly those omissions.
While a coordinator is unreachable, the blob is not known to be lost, and the backup still fails.

`cluster wait` warns of lost blobs. It does not fail, because that would block `cluster restart` and every replacement for as long as no copy exists.

**Test.** `TestBlobThatEveryCoordinatorHasLostPreventsNoBackup`.
