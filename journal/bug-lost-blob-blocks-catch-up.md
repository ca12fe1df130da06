# One lost blob kept an empty coordinator from ever catching up

**Found by** an independent model that read the replication's changes, and then shown in the simulation.

**Cause.** A follower installs a snapshot or appends an entry only with all its blobs. Manifests are retained for ever, so one that every member had lost blocked it permanently.

**Fix.** If every member answers that it lacks the blob of a snapshot or a committed entry, and the leader reports a lost blob, the follower continues, and counts the blob as lost.

**Failed attempt.** Without the leader's report, 2 of 2,200 random schedules skipped blobs of a delayed message, which every member had deleted after a compaction.

**Not changed.** While a member is unreachable, the follower still waits. That member may have the only copy, and a learner that continued would retire it.

**Test.** `TestBlobThatEveryMemberHasLostDoesNotBlockCatchUp` checks both, and fails without the fix.
