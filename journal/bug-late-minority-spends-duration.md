# A late minority spent a run's duration

An independent model that tested the rounds found it. 3 of 7 members ended a run of 30 s after three rounds of 1 s.

**Cause.** A round that closed just before its deadline counted in full.

**Fix.** It counts until two lengths after most present members have uploaded, when their trainers stop. The timeout was no bound: a quorum that needs a late member lengthens it.

**Test.** `TestALateMinorityAddsAtMostTwoLengthsToTheTrainedTime`. See also [two-sets-of-members.md](two-sets-of-members.md).
