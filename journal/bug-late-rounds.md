# Rounds of 2.2 times their plan, and a publication that paused for 5.9 s

**Found by** the [check of a release](release-check.md) and a [fault run](aggregation.md), both on an overloaded machine.

**The rounds.** In the state machine, a quorum that arrives at 1.65 times the plan gives 2.2 in every third round, if one awaited member is silent. That is the grace time.
It stays, because a slow honest member sends the same messages, and [without it](reserved-slots.md#one-extension-in-three-rounds) members missed 16 to 27 rounds in a row.
A punctual quorum is held to 110%. With 200 and 400 real agents beside coordinators that were not starved, the mean round was within 110% of the plan.

**The publication.** With real processes, one or all of four aggregators were paused just before a round closed. In 15 trials the version followed after 0.71 to 0.79 s, against
0.13 to 0.22 s without the fault. In 8 of them, a member that downloaded from a paused aggregator had its next task only after 3.8 to 3.9 s, one stall timeout later. The pause of 5.9 s did
not recur; that timeout and a loaded machine may explain it.

**Tests.** `TestASilentMemberDelaysALateQuorumByAtMostATenth` is expected to fail. `TestMergeLeavesAnUnreachableAggregatorAfterTheDefaultTimeouts` bounds the wait on a simulated clock.

**Second reader.** An independent model found that the change from "triples" to "doubles" in the title of the expected failure changed no check.
