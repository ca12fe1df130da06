# One corrupt copy of an expired update kept a follower from catching up

**Found by** an independent model that read the replication code. Another showed it on real processes, also with 0.4.0.

**Symptom.** One of three coordinators was lost while a second returned ten rounds behind. The leader's copy of one update, which the state no longer
retained, was corrupt. The follower never caught up, so no command was committed, and the lost coordinator could not be replaced.

**Cause.** A follower appends an entry only with its blobs. The leader sends entries until it has compacted them, which needs further commits.

**Fix.** After a failed repair, a replica takes a snapshot, at most every 30 s, and compacts its log up to it. It does neither if the snapshot refers to a
missing blob, because no follower could install it. `status` then also stops reporting a lost blob that nothing needs.

**Cost.** A follower that is slightly behind then needs a snapshot.

**Tests.** `TestLostBlobOfExpiredEntryDoesNotBlockCatchUp`, `TestLostBlobOfRetainedEntryCausesNoCompaction`.
