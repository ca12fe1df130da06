# A limited minority lifted its own limits

**Found by** a model that read the [fix for silent members](bug-silent-members-keep-limit.md).

**How it showed.** In the state machine, 6 of 13 members were limited and the others sent nothing. Their updates filled one empty round, which lifted
every limit until a save, so they could train the model alone. With the others absent, four of them had the full weight at once.

**Cause.** Both rules that keep a limit from stalling the run counted limited members like any others.

**Fix.** The plan adapts only to a group with members without a limit for half of `minimum_updates`, or to a majority of the roster. Further limited senders
cannot falsify that condition, so a minority cannot use it to stall the run. It also governs the refinement of the step. An empty round exempts only
its senders, and only for the next round: `Run.ExemptMembers`.

**Cost.** A run whose only senders are a minority, and mostly limited, saves nothing until others return or the operator reinstates them.

**Still open.** With three senders without a limit and `minimum_updates = 4`, all limited senders are exempt, although one would do. Until it is exempt, a wrongly
limited sender cannot be told from one that then falls silent. So any rule that leaves one sender limited lets the minority empty the next round too, and
exempting them in turn takes as many rounds as it has members. Saving exempt updates only if the deadline finds the round short was rejected:
a hostile member without a limit could then keep a wrongly limited one out of every saved round. Neither was built.

**Tests.** `internal/coordinator/policy/limits_test.go`. `TestAnEmptyRoundLiftsNoMoreLimitsThanTheMinimumNeeds` is expected to fail.
