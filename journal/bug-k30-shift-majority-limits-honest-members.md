# A hostile majority of one shift got its honest members limited

An independent model that tested the rounds found it. With 7 of 20 away, 7 sign flippers had all 6 honest members limited, and none of themselves.

**Cause.** Screening compared an update only with those that send.

**Fix.** Opposition is evidence only against a majority of the run's members. The attackers of that shift are not limited either: nothing tells the two groups apart.

**Test.** `TestHostileMajorityOfAShiftGetsNoHonestMemberLimited`, `TestFlippersAreLimitedWhileAThirdOfTheHonestMembersIsAway`. See also [two-sets-of-members.md](two-sets-of-members.md).
