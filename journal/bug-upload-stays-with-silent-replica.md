# An upload stayed with a silent coordinator for two minutes

**Found by** an independent model that checked the fix for uploads across outages. No release has this bug.

**How it showed.** A coordinator was paused during the uploads of `cluster restore` or `run create`. The command moved to another one after 122 s instead of 14 s.

**Cause.** A blob that had finished before the pause counted as progress, so the silent replica got three more attempts with longer timeouts.

**Fix.** Progress restarts only the command's attempt limit, not that of one replica. The client still remembers each replica's blobs.

**Test.** `TestUploadLeavesAReplicaThatPausesAfterTheFirstBlob`.
