# With unequal weights, limited members counted towards the minimum

An independent model that tested the rounds found it. Three limited members and one other were saved as a round of 4.

**Cause.** A limit was recognized by a minimum weight, which only equal weights have.

**Fix.** The round stores its limited members.

**Test.** `TestLimitedMembersDoNotCountTowardsTheMinimumWithUnequalWeights`. See also [two-sets-of-members.md](two-sets-of-members.md).
