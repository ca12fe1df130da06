# The next run forgot who is away

An independent model that tested the rounds found it. After `run continue`, 5 stopped members of 9 were in the quorum again, and then lost their votes.

**Cause.** A new run had no participants, and a stopped agent cannot announce its absence again.

**Fix.** A run takes the absences of the one that it replaces, also one that is announced during the replacement. Round 1 counts them among its 6 members; at first it did not, and never opened.

**Test.** `TestAnAbsenceOutlastsTheRun`. See also [two-sets-of-members.md](two-sets-of-members.md).
