# A longer deadline did not bring slow members back

An independent model that tested the servers found it before the release. Eleven of 20 members needed 8 s for an update, and left the quorum at a deadline of 5 s. After `run update` had raised it to 60 s, none was saved in 39 rounds.

**Cause.** Only a saved update ended the silence, and rounds closed before one could arrive.

**Fix.** Raising `deadline_seconds` resets every member's count of missed deadlines. Members that really send nothing then hold up to two more rounds.

**Test.** `TestSilentMembersReturnToTheQuorumInTheNextRunOrWithALongerDeadline`.
