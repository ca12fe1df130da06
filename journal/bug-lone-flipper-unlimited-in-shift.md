# One sign flipper is not limited while half of the members are away (open)

An independent model that tested the two sets of members found it. Of 20 members, 10 are away, 9 send the common gradient, and one negates it. 0.6.0 limits that one.

**No rule can limit it, and keep a minority from getting an honest member limited.** Compare two runs that are equal until the ten leave:

1. The later gradients are g. Nine honest members send g, and a flipper sends -g.
2. The later gradients are -g. Nine flippers, a minority of 20, send g, and the one honest sender sends -g.

The servers receive the same updates in both, and hold no data to tell g from -g. The nine can also report the same losses. A rule that limits the lone member in the first run limits the only honest sender in the second.
The earlier updates of the ten do not help: a gradient need not agree with earlier ones, and the nine can follow the old direction when the true one turns.

**Decision.** Nobody is limited. In the first run the flipper keeps a tenth of the weight, within the bounds. The other choice gives a hostile shift all the weight, and its limits outlast the shift.
The rule against repeated updates still applies. If the others will not return, suspending them restores the screening.

**Test.** `TestALoneFlipperIsLimitedWhileHalfOfTheMembersAreAway` is an expected failure.
