# Others' absences made a member decline a run that met its policy

Two independent models, which tested the rounds and the agent, found it. With 3 of 15 away, the agent computed a minimum of 4 while each round had 5.

**Cause.** The disclosure counted the roster, and the minimum the available members.

**Fix.** Both count the run's members.

**Test.** `TestTheDisclosureCountsMembersThatAreAwayOrDecline`. See also [two-sets-of-members.md](two-sets-of-members.md).
