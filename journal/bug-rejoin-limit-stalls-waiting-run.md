# The limit on returns stalled a waiting run

An independent model that tested the agent found it. After 16 absences a member could not return from a refusal, and round 1 never opened.

**Cause.** The limit refused that return, and only a version renewed it.

**Fix.** It refuses only withdrawals.

**Test.** `TestAReturnIsNeverRefusedAndOnlyItsOwnRunRenewsTheLimit`. See also [two-sets-of-members.md](two-sets-of-members.md).
