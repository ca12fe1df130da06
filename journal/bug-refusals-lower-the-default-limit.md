# Members' refusals lowered their own limit

An independent model that tested the agent found it. 20 members declined a `minimum_updates` of 4 until 13 remained, which accepted it.

**Cause.** The default limit derives from the disclosure's count, which omitted members that decline.

**Fix.** The disclosure and the derived minimum count all the run's members.

**Test.** `TestTheDisclosureCountsMembersThatAreAwayOrDecline`. See also [two-sets-of-members.md](two-sets-of-members.md).
