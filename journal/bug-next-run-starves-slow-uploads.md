# Ready members that send nothing hold two deadlines of each run (kept)

An independent model that tested the round policy found it in the code, before the release: `copyAbsences` does not tell the next run who has missed two deadlines.

**The fix was undone.** With the count copied, another independent model showed a worse bug. Eleven of 20 honest members were too slow for one run's deadline, and the next run had a longer one.
Its quorum omitted them, so rounds closed before their updates arrived, and only a saved update ends the silence. None was saved in 37 rounds. Two deadlines per run are the smaller cost.

**Test.** `TestSilentMembersReturnToTheQuorumInTheNextRunOrWithALongerDeadline`.
