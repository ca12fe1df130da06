# `export` and `evidence` of a running run failed on a very slow link

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** With rounds of 0.5 s and 50 kB/s, `export` exits with `gone` after 54 s. With rounds of 30 s, the download would have to last over 10 minutes. Both commands succeed on a paused run.

**Cause.** The version's deltas expire during the download of its checkpoint. Only a backup has a lease.

**Fix of `export`.** The operator's request for a plan leases its blobs, as a backup does, and the command downloads them by digest. It downloads the coordinate map last, because that never expires.
A lease exists on one replica, and ends after five idle minutes.

**Failed attempt for `evidence`.** Members also export evidence and must not pin blobs, so the command started the downloads of the versions together with those of the updates;
a coordinator keeps a file open while it sends it. That fixed the first case. Another independent model then used a link of 150 kbit/s that drops packets: the command failed 4 of 4 times,
and had succeeded 2 of 2 times before the change. A stall timeout of a minute, starting the updates after the plan, and both together did not help, so the change is undone.

**Rejected.** Opening every download before reading the first fails, because a coordinator drops a response that is unread for a minute. Downloading the deltas first needs room for all of them.

**Tests.** `TestExportOutlastsTheRetentionOfItsVersion` passes, and `TestEvidenceOutlastsTheRetentionOfItsVersion` is expected to fail. Both use a real cluster, and replace an expected failure with a simulated source.
The first one polled the expired blob by a download at first, which renewed its grace period for ever.
