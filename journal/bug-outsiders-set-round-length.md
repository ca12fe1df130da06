# Members outside a run set its rounds' length

An independent model that tested the rounds found it. 7 outsiders or suspended members lengthened rounds from 1 s to 491 s.

**Cause.** The lead times of all ready members were summarized.

**Fix.** Only the roster's reports count, and only its members start the clock of round 1.

**Test.** `TestOnlyTheRosterReportsLeadTimes`. See also [two-sets-of-members.md](two-sets-of-members.md).
