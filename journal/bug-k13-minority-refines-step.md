# A minority refined the step until no honest entry fitted

An independent model that tested the rounds found it. After 8 empty rounds, the largest level was 1e-7 and the honest magnitude 0.01.

**Cause.** Each coarse round divided the step by 16, and honest members with small residuals look the same.

**Fix.** The largest level stays at least twice the median magnitude. That round's updates still spend more bytes per entry.

**Test.** `TestNoMinorityRefinesTheStepUntilHonestEntriesAreClipped`. See also [two-sets-of-members.md](two-sets-of-members.md).
