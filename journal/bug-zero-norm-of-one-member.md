# One member with a norm of 0 stalled a run whose honest members differ in size

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** With honest deltas in two groups a factor of 20 apart, one member of seven left 38 of 40 rounds empty.

**Cause.** It was the median magnitude, and moved the median norm into the small group. The norm bound then admitted almost no entry at that step.

**Fix.** The norm is at least 0.4 times the magnitude times the root of the entry count. Every real selection has 0.7 or more. A first floor of 0.5
changed the plan of an existing test, whose statistics have 0.42. [The correction](bug-plans-that-cannot-save.md) covers what remains.

**Test.** `TestAFalseNormEmptiesNoRoundOfMembersInTwoSizeGroups`.
