# Magnitudes of 0 widened the bounds fourfold

An independent model that tested the rounds found it. 8 of 20 members reported 0, and `entry_bound` was 4 times the honest one.

**Cause.** They counted as missing, and the margin of the estimate then multiplied the measured median.

**Fix.** The margin applies only to the estimates of missing reports.

**Test.** `TestEmptyResidualsDoNotWidenTheBounds`. See also [two-sets-of-members.md](two-sets-of-members.md).
