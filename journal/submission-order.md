# Who goes first

This entry describes 0.1.0; [reserved-slots.md](reserved-slots.md) replaced its rule.

**Problem.** With a 60% quorum and first come, first saved, the same slow 40% never contribute.

Options, compared by reasoning before any was built:

| Option | Flaw |
| --- | --- |
| A fixed time for the others, from an estimate of the slow members' cycle | every round pays the safety margin of the estimate |
| Schedule exactly the 240 least recently saved members | the order is only advisory: 40 hostile members who rush in displace the 40 slowest, who are then scheduled and displaced in every round |
| Enforce the order in admission | an update of an open round would be refused, and one offline member would stall each round |
| **The others wait until the members who missed are saved, or a limit passes** | chosen |

The hold ends on an event, so a round lasts as long as its slowest awaited member and no longer. The 160 awaited
members leave 80 slots of slack for members who ignore the advice.

The limit matters only when an awaited member does not come. It derives from the cycle time in each member's last
header. On a first miss it is capped at three times the 80th percentile, which a hostile tenth cannot raise. A member is
awaited only when its count of consecutive misses is a power of two: an offline member delays 1, 2, 4, 8 … rounds after
it left, and a slow member that returns is still noticed without a liveness signal in the replicated state.

**A wrong guess.** The first version trusted a member's own cycle time after its second miss, on the grounds that this
could hold only one round in three. Three members that take turns hold every round for four fifths of the deadline:
480 s instead of about 90 s. Letting the cap grow with the count of misses only raises the number of members needed.
The cap is now flat and physical: training is bounded by `training_seconds`, and the transfer by the delta's size over
`slowest_link_mbit`, so no supported member needs more than their sum. The hold ends at 1.5 times that, plus 2 s.

**What it does not stop.** Members that are slow on purpose can still stretch every round to that cap.
