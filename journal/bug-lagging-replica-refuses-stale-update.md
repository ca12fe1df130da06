# A lagging replica refused an update that already had a stale receipt

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** A member signed an update and rotated its key. The leader answered `stale`, and a follower that had just been paused answered the resend with `bad_signature`.

**Cause.** Uploads skip the read barrier, because a receipt is final on any replica. A refusal is not: the follower's round was still open.

**Fix.** A replica that would refuse an update because of its state passes a barrier and checks again.

**Cost.** One barrier for each such refusal, which is committed to the audit log anyway.

**Test.** `TestLaggingReplicaDoesNotRefuseAnUpdateWithAStaleReceipt`, which failed 3 of 3 times without the fix.
