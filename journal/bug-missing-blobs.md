# Missing blobs were requested once, and corrupt ones were found only by a read

**Found by** an independent model that tested the replication on real processes.

**Symptom.** A coordinator that started without its blobs 2 s before its peers never fetched them, and was reported as healthy. One damaged inode stopped a start-up.

**Cause.** A failed fetch that no message waited for was forgotten. The blob store returned the error of any one file.

**Fix.** The core keeps the referenced blobs that are absent, and requests them every second, 64 at a time. `status` shows their count, and `cluster wait` waits for 0. A blob that every member lacks is reported separately and does not block `cluster wait`, which would prevent every later restart. A scrubber verifies all blobs. A file that cannot be examined counts as missing, and one that cannot be deleted is tried again.

**Cost.** The scrubber reads all blobs once an hour, in at most 5% of the disk's time.

**Tests.** `TestMissingBlobsAreFetchedUntilTheyArePresent`, `TestStatusCountsMissingAndLostBlobs`, `TestScrubberRepairsBlobThatNobodyReads`, `TestOpenSurvivesTemporaryFileThatCannotBeDeleted`. `TestFileWithUnreadableInodeCountsAsMissingAtStart` makes `lstat` fail through a directory without the search permission.
