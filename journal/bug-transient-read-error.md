# A transient read error made an intact blob lost until a restart

**Found by** an independent model that reviewed the fix for [leaders with unusable blobs](bug-leader-with-unusable-blobs.md).

**Symptom.** The only coordinator failed to open a checkpoint once. It then refused every download of it, and `status` advised a copy from a backup.
0.4.0 served it again, unless the error was `EIO` or `ENOENT`.

**Cause.** Every read error now marks the blob as corrupt, and only a peer's copy cleared that mark.

**Fix.** When no member has the blob, the replica verifies its own file again, and stores it if it is intact.

**Cost.** One read of a lost blob's file per attempt to repair it.

**Test.** `TestOnlyReplicaServesBlobAgainAfterTransientReadError`.
