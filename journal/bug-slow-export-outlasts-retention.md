# `export` and `evidence` of a running run fail on a very slow link (open)

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it shows.** With rounds of 0.5 s and 50 kB/s, `export` exits with `gone` after 54 s. With rounds of 30 s, the download would have to last over 10 minutes. Both commands succeed on a paused run.

**Cause.** The version's deltas expire during the download of its checkpoint. Only a backup has a lease.

**Not attempted.** A lease needs a new request, and downloading the deltas first needs room for all of them.

**Test.** `TestDownloadOfAVersionOutlastsTheRetentionOfItsDeltas` is expected to fail.
