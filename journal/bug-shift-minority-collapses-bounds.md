# A minority of one shift moved the bounds by any factor

An independent model that tested the rounds found it. With 7 of 20 away, 7 false reports made `entry_bound` 1e-7 or 10,000 times the honest one.

**Cause.** The medians covered the roster, which omits members that are away. Their compensation was only an upper limit, and ignored missing reports.

**Fix.** The roster's median stays within a factor of 2 of that of all the run's members. The compensation is deleted.

**Test.** `TestNoMinoritySteersARunWhoeverIsAway`, `TestOldReportsFollowTheAnnealing`. See also [two-sets-of-members.md](two-sets-of-members.md).
