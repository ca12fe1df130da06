# A long run could take too long to restore

**Found by** an independent model that tested the operator's commands, and one that read the replication.

**How it showed.** Restoring 20,595 blobs took 550 s. A run has one manifest per version, and each staged blob expired after an hour. The other defects were found by reading.

**Cause.** Blobs were uploaded one at a time, each with an fsync and a lease of its own, and ending the leases took quadratic time. They were then offered to the peers one at a time,
which deleted them after 10 s and fetched them again, with a goroutine for each. A backup left the only replica that pinned its blobs at the first stall.

**Fix.** Sixteen concurrent uploads, whose pins expire together an hour after the last one. At most 16 offers per command, and 1,024 goroutines per batch of fetches.
A backup stays with its replica; if that is lost, it takes a new state from another and keeps the blobs that it has.
With 86,400 manifests of 750 bytes, and three coordinators on four cores of a busy machine, one restore took 75 s and one backup 46 s.

The other part of a backup does not grow with the run. With 400 members, 40M parameters and four rounds it had 796 MB; the restore took 3.6 s on the same kind of machine, and exported the same adapter.

**Test.** `TestStagedBlobsExpireOnlyAfterTheLastUpload`, and `TestLongHistoryIsRestoredAndBackedUp`, whose size `SPARSEMERGE_MANIFEST_COUNT` sets. It also kills replicas during backups; no test lets a payload expire meanwhile.
