# A replica that had copied a failed disk's log was elected by a replaced voter

**Found by** an independent model that checked the [log offer](bug-failed-disk-entry-discarded.md) against Raft's invariants, and then shown in the simulation. No release has this bug.

**Symptom.** Replica 2 missed the promotion that changed the voters from 1, 2 and 3 to 1, 2 and 4. It copied those entries from 1, whose disk had failed,
and became leader with the vote of 3 alone. That quorum shares no replica with 1 and 4. It was not shown on real processes, where the revocation of 3 normally follows at once.

**Cause.** A change of the voters takes effect when it is applied. That is safe only because the message that brings one change also commits the previous one. The copy carried no commit index.

**Fix.** The copy commits the log up to its second last change.

**Rejected.** Sending the whole commit index. A replica that an override had skipped could then make a peer commit entries that the cluster has abandoned, which stops that peer.

**Cost.** None.

**Test.** `TestCopiedLogWinsNoElectionAmongReplacedVoters` fails without the fix.
