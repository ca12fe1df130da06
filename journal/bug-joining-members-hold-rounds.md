# Newcomers stopped the rounds while they caught up

An independent model that tested the rounds found it. 5 newcomers beside 6 members left 1 version in 30 s, in place of 27.

**Cause.** A member entered the roster and the quorum at its enrolment.

**Fix.** During a run, it counts for nothing until it is first ready.

**Test.** `TestNewcomersCountOnceTheyAreReady`. See also [two-sets-of-members.md](two-sets-of-members.md).
