# `export` and `evidence` of a running run failed on a very slow link

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** With rounds of 0.5 s and 50 kB/s, `export` exits with `gone` after 54 s. With rounds of 30 s, the download would have to last over 10 minutes. Both commands succeed on a paused run.

**Cause.** The version's deltas expire during the download of its checkpoint. Only a backup has a lease.

**Fix.** The operator's request for a plan leases its blobs, as a backup does, and `export` downloads them by digest. Members also export evidence and must not pin blobs, so `evidence`
starts the downloads of the versions together with those of the updates; a coordinator keeps a file open while it sends it. Both commands download the coordinate map last, because it never expires.

**Rejected.** Opening every download before reading the first fails, because a coordinator drops a response that is unread for a minute. Downloading the deltas first needs room for all of them.

**Cost.** The updates share the link with the versions, so on a link that is too slow for `payload_retention`, the evidence can have the sums of fewer rounds.

**Limits.** A lease exists on one replica, and ends after five idle minutes. `evidence` cannot resume an expired file, and opens at most 16 files of versions at a time.

**Tests.** `TestExportOutlastsTheRetentionOfItsVersion` and `TestEvidenceOutlastsTheRetentionOfItsVersion` use a real cluster. They replace an expected failure with a simulated source, which had no lease.
The first one polled the expired blob by a download at first, which renewed its grace period for ever.
