# Toggled absences kept rounds from opening

An independent model that tested the rounds found it. With 8 of 24 members toggling, the run had no round for over 90% of the time.

**Cause.** Each withdrawal or return changed the digest that validates an opening, and any run's version renewed the limit on returns.

**Fix.** The digest covers only the operator's and the screening's decisions. A withdrawal since the planning leaves the opened round. Returns are counted per run.

**Test.** `TestNoRequestOfAMemberInvalidatesAnOpening`, `TestAReturnIsNeverRefusedAndOnlyItsOwnRunRenewsTheLimit`. See also [two-sets-of-members.md](two-sets-of-members.md).
