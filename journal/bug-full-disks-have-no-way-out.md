# No command could free full disks

- **Found by** a run on separate machines.
- **Shown:** with two coordinators full, `run update --set payload_retention=3` and `member suspend` timed out.
- **Cause:** the leader appended a publication whose blobs no majority could store, and all later entries waited for it. A lower retention applied only at the next publication, and freed blobs only two snapshots later.
- **Fix:** while a peer has less than 512 MiB free, a command is proposed only once a majority has its blobs. That costs such a cluster one round trip per version; always waiting would cost it everywhere.
  A lower retention applies at once. A replica that is low on space takes a snapshot every 5 s if that frees twice its size, because on a full disk it consumes the log's reserve.
  A reserve file for blobs was rejected: it would have to exceed a publication, whose size has no bound. [Disks that fill within a second](bug-disks-fill-during-publication.md) needed a second fix.
- **Test:** `TestCommandWithoutBlobsCommitsAndFreesSpaceWhileAMajorityIsFull`, `TestLowerRetentionAppliesWithoutAPublication`.
