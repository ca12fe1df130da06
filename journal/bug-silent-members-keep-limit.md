# A member that sent nothing kept a needed member limited

**Found by** an independent model that checked the fixes to round planning.

**How it showed.** Four honest members trained, one of them with a weight limit. A fifth reported that it was ready and never uploaded. 9 of 9 rounds were empty.

**Cause.** The [earlier fix](bug-limited-member-stalls-run.md) left `minimum_updates` of the members in contact at their full weight, and trusted that they send updates.

**Fix.** Limited members count among the updates of a [round that was empty although enough arrived](bug-plans-that-cannot-save.md). After such a round no weight is limited until a
round saves. Lifting only the limits that the minimum needs was rejected: the members that it would select could be silent too.
A [later fix](bug-minority-lifts-limits.md) narrows this rule.

**Cost.** Empty and saved rounds alternate until the limit ends. Limited members that are hostile have their full weight in that one saved round, within its bounds.

**Test.** `TestMembersInContactThatSendNothingDoNotKeepANeededMemberLimited`.
