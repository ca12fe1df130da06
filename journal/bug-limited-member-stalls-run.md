# A bare quorum with a weight-limited member saved nothing

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** With four of six members in contact, one of them limited, 42 of 42 rounds were empty, so the limit could not end either.

**Cause.** The members that keep their full weight were counted over the roster, absent ones included.

**Fix.** They are chosen among the members in contact, if those are enough, by the least evidence.

**Test.** `TestALimitedMemberThatTheMinimumNeedsHasItsFullWeight`.
