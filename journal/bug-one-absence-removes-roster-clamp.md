# One absence let a minority shrink the bounds

An independent model that tested the rounds found it. 8 of 20 members reported 1e-9, and the bounds followed once one of them was away.

**Cause.** Any absence activated a limit from the reporters' median alone, which applied after the clamp.

**Fix.** That limit is deleted, and the limit after an empty round applies only to the step.

**Test.** `TestNoMinoritySteersARunWhoeverIsAway`. See also [two-sets-of-members.md](two-sets-of-members.md).
