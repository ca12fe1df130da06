# Connection resets made a restore upload its files to every coordinator

**Found by** an independent model that tested the operator's commands. No release has this bug.

**How it showed.** With five coordinators and a proxy that closed connections every 10 s, a restore sent four times the backup's size, in 210 s instead of 71 s.

**Cause.** Since the fix for [a silent coordinator](bug-upload-stays-with-silent-replica.md), the client left a replica after three failed attempts, even if each had finished uploads.

**Fix.** As the finder proposed, it stays while the last attempt finishes an upload. A silent replica's last attempt finishes none.

**Test.** `TestUploadStaysWithAReplicaThatProgressesBetweenConnectionResets`.
