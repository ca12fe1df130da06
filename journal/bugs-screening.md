# Bugs in screening

Suspensions and their exemptions let a minority stall a run. Screening [now only limits weights](screening-without-suspensions.md).
Each entry describes the code of its time. Independent models found most of these bugs.

## Agreeing updates could not end a weight limit

**How it showed.** After 120 agreeing updates with `learning.decay=0`, a member still had a tenth of the weight.

**Cause.** The evidence of a limited member was at least its repetition, so only a negative one lowered it.

**Fix.** A limited member has the usual allowance for repetition, divided by ten like the repetition that its thinned updates show. The same member
has its full weight after 25 rounds. The shares that remain under attack were not measured again.

**Test.** `TestAgreeingUpdatesWithoutRepetitionEndAWeightLimit`.

## A minority's early empty updates left every round empty

**Found by** an independent model that checked the [fix for limited minorities](bugs-screening.md#a-limited-minority-lifted-its-own-limits).

**How it showed.** On real processes, three of seven members sent empty updates at once. One of the four others was limited, and uploaded after 2 s of a 3 s round.
The last 9 of 12 rounds were empty. Without that delay, every second round saved.

**Cause.** A round closed empty as soon as a quorum was pending and the minimum was out of reach. The later member was then no sender, so it was never exempt.
By reporting a magnitude of 0, the minority could also keep the senders below `minimum_updates`.

**Fix.** Such a round first waits for every member in contact, until the reservations expire.

**Cost.** With a silent member in contact, an empty round lasts about 110% of its planned length and two ticks.

**Tests.** `TestEarlyEmptyUpdatesDoNotKeepALaterMemberLimited` and `TestASilentMemberDelaysAnEmptyRoundOnlyUntilTheExpiry`. The property tests now commit a tick after each update.

**Second reader.** An independent model found `runRound` stricter than before: no assertion changed, a round can now close between two uploads, and the earlier `runRound` also still passes.

## A bare quorum with a weight-limited member saved nothing

**How it showed.** With four of six members in contact, one of them limited, 42 of 42 rounds were empty, so the limit could not end either.

**Cause.** The members that keep their full weight were counted over the roster, absent ones included.

**Fix.** They are chosen among the members in contact, if those are enough, by the least evidence.

**Test.** `TestALimitedMemberThatTheMinimumNeedsHasItsFullWeight`.

## A limited minority lifted its own limits

**Found by** a model that read the [fix for silent members](bugs-screening.md#a-member-that-sent-nothing-kept-a-needed-member-limited).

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

## A minority refines the step while the others pause

**Found by** an independent model that checked the fixes to round planning.

**How it showed.** While nine honest trainers paused, 4 of 13 members sent empty updates, and the step fell by a factor of up to 16 to the power 12.

**Cause.** The [refinement](bugs-rounds.md#a-norm-of-0-from-a-minority-kept-every-later-round-empty) follows any `minimum_updates` senders.

**No fix exists** that keeps the promise of progress. In one run, 4 of 13 members are honest and have residuals that are K times smaller than the others
reported, and the others pause. Progress requires a step K times finer. In another run those four are hostile and send the same messages. The coordinators see the same
history, so they plan the same step. Any limit F on the minority's factor stalls the first run for good once K is well above F.

**Failed attempt.** Refining only if a majority of the roster has sent updates passes the property test, whose seeds lack this case, but stalls the first run:
`TestAnHonestMinorityWithSmallResidualsIsSavedWhileTheOthersPause`.

**What is limited.** Members that screening has limited [no longer refine the step](bugs-screening.md#a-limited-minority-lifted-its-own-limits) alone. The bounds do not rise, and the first saved round
restores the step. That round learns almost nothing, and what it does not send stays in the residuals.

**Tests.** `TestNoMinorityRefinesTheStepWhileTheOthersPause` is expected to fail. `TestARefinedStepLastsForOneRoundOfHonestUpdates` shows the limit.

## A minority set the bounds with the statistics of unsaved updates

**How it showed.** Four of ten members sent empty updates with a magnitude of 100 in round 1, and `norm_bound` rose 2,900-fold.

**Cause.** The median of the reports was kept near the whole roster's only directly after the first trained round.

**Fix.** That limit applies in every round, and the condition is deleted. The assumed value now includes the annealing, because it can stay in force
for a whole run. The wider first bounds last until a majority has reported. The same members now move the bound by a factor of 2.

**Cost.** While half of the roster has never sent an update, the step and the bounds stay within a factor of 2 of the assumed ones. The members that train cannot be
told from a hostile minority. The operator can suspend those that never start.

**Test.** `TestNoMinorityMovesTheStepOrABoundByMoreThanAFactorOfTwo`.

## An operator's suspension on 0.1.0 got no record if its reason quoted the screening's

**Found by** an independent model that checked the [derivation of records from the state](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log).

**How it showed.** After `member suspend --reason "confirmed: ... in several rounds: the last has 90 sampled entries"`, the upgrade and a restore, the member was active.

**Cause.** The state of 0.1.0 has no origin of a suspension, and the command searched the free text of the reason for a substring.

**Fix.** The whole reason must be one of the three texts that the screening of 0.1.0 writes.

**Still open.** An exact copy of such a text gives the same member as the screening does. Only the audit log differs, and reading it caused worse faults.
Recording every suspension of 0.1.0 would make [the automatic ones permanent](bugs-restore.md#a-restore-repeated-a-restriction-that-had-ended-or-was-automatic).
The coordinators' upgrade still searches for the substring, and gives such a suspension an end. It is unchanged, because replicas of 0.2.0 to 0.4.0 apply the same rule to the same log.

**Tests.** `TestAutomaticSuspensionGetsNoRecord` had been judged weaker than the test that it replaced. It again covers a `set-weight` after the screening and reasons that imitate the marker,
and its screening reason is now a real one. `TestSuspensionWithTheExactScreeningReasonGetsARecord` and `TestUpgradeGivesNoEndToASuspensionThatQuotesTheScreeningReason` are expected to fail.

## A member's old residual renewed its suspension

**Found by** a developer whose cluster test failed under load, and who changed the test's decay and trainer mode to avoid it.

**How it showed.** With real agents and the default settings, a member sent sign-flipped deltas of 100 times the usual size until it was suspended,
and honest ones afterwards. Its first update after the return suspended it again.

**Cause.** The bounds leave most of an inflated delta in the residual, which decays by only 3% per saved update. Screening judged that residual.

**Fix.** The view has `member.last_suspension_round`. Once that suspension has ended, the agent takes no update from the residual alone, and discards the residual in the
commit that records its next task, with a `discarded` ledger event. No task is dropped, so trainers need no change. The number is durable on both sides, so an agent that was
down during the suspension discards too. The evidence rules are unchanged, and an attacker could always empty its own residual.
The load generator's conservation check accepts such a discard only if the audit log has its suspension.

**Failed attempt.** A discard at the start of a weight limit too. It spared a member the suspension, but in one of 12 simulated runs with repeating attackers, one regained
its weight for five rounds, because its first updates after the discard did not repeat.

**Cost.** A wrongly suspended member loses its residual. A simulated former sign flipper was limited until round 36 in a seed where it had recovered before round 35.

**Still open.** A member that is only limited keeps its residual, which can cause one suspension. Above the suspension limit, every update suspends, and an honest one
cancels little evidence: see `TestMemberIsNotSuspendedAgainAfterALongAttack`. With real agents, a member that repeated inflated
deltas for about four rounds regained its weight at version 50. `TestScreeningLimitsTheWeightOfRepeatedUpdatesUntilItsMemberAgrees` uses the default settings with repeated spikes, which leave little residual.
Its case with a constant dense delta keeps a decay of 0.1: with the default, that member caused no evidence in 30 rounds.

**Tests.** `TestSuspendedMemberDiscardsItsResidualAndIsNotSuspendedAgain` in `test/operator`, and `TestMemberIsNotSuspendedAgainAfterItsLastBadDelta`.
The simulated attacks run with and without the discard.

**Second reader.** An independent model found the test of the weight limit stricter than before, because it keeps the old case with the same delta, decay and limits, and adds one.

## Screening suspends honest members, and releases them slowly

**Found by** the developers of screening, in simulated runs. Both bugs are open.

**Cause.** The scores of honest and hostile members overlap, and an update with a hundredth of the weight has too few entries to show an agreement.

**Failed attempt: a larger allowance for opposition.** It is 1.1 now, and 0.9% of 2,000 members with unrelated data are suspended or limited in 5,000 rounds.

| Allowance | Of those members | Sign flipper cases, of 60, that fail their test | The member that opposes from the start |
| --- | --- | --- | --- |
| 1.6 | 1 | 22 | suspended in round 3 |
| 2.2 | 0 | 38 | suspended in round 3 |

No rule on the updates alone spares that last member: it sends what a sign flipper with other data would send.

**Failed attempt: a cap on the evidence.** One of 12 members sends inflated noise for 40 rounds of 130. Each cell has three seeds.

| Cap | Its last suspension | Its last limited round | Rounds that a lone flipper of five gains between its suspensions |
| --- | --- | --- | --- |
| None | 117, 68, 130 | 130, 106, 130 | 8, 3, 0 |
| 13 | 117, 68, 130 | 130, 106, 130 | 2, 3, 2 |
| 12.01, just above the suspension limit | 53, 59, 90 | 90, 94, 130 | 34, 18, 34 |

The low cap passes the existing tests, but the member still needs 50 rounds or more, and the flipper returns at a tenth of the weight. Such returns
[cost 0.09 of the improvement](screening-small-rosters.md#where-the-improvement-goes) in the worst seed, so the cap was not kept.

**Tests.** `internal/learning/screening/known_bugs_test.go`, all expected to fail.

## Turning screening off made a weight limit permanent

**How it showed.** A member still had a tenth of the weight 80 rounds after `screening=false`.

**Cause.** Only the screening lowers the evidence, and the weights read it whatever the setting.

**Fix.** The update clears the evidence, ends the automatic suspensions, and logs both.

**Test.** `TestTurningScreeningOffEndsItsLimitsAndSuspensions`.

## A member that sent nothing kept a needed member limited

**Found by** an independent model that checked the fixes to round planning.

**How it showed.** Four honest members trained, one of them with a weight limit. A fifth reported that it was ready and never uploaded. 9 of 9 rounds were empty.

**Cause.** The [earlier fix](bugs-screening.md#a-bare-quorum-with-a-weight-limited-member-saved-nothing) left `minimum_updates` of the members in contact at their full weight, and trusted that they send updates.

**Fix.** Limited members count among the updates of a [round that was empty although enough arrived](bugs-rounds.md#a-norm-of-0-from-a-minority-kept-every-later-round-empty). After such a round no weight is limited until a
round saves. Lifting only the limits that the minimum needs was rejected: the members that it would select could be silent too.
A [later fix](bugs-screening.md#a-limited-minority-lifted-its-own-limits) narrows this rule.

**Cost.** Empty and saved rounds alternate until the limit ends. Limited members that are hostile have their full weight in that one saved round, within its bounds.

**Test.** `TestMembersInContactThatSendNothingDoNotKeepANeededMemberLimited`.

## One member with a norm of 0 stalled a run whose honest members differ in size

**How it showed.** With honest deltas in two groups a factor of 20 apart, one member of seven left 38 of 40 rounds empty.

**Cause.** It was the median magnitude, and moved the median norm into the small group. The norm bound then admitted almost no entry at that step.

**Fix.** The norm is at least 0.4 times the magnitude times the root of the entry count. Every real selection has 0.7 or more. A first floor of 0.5
changed the plan of an existing test, whose statistics have 0.42. [The correction](bugs-rounds.md#a-norm-of-0-from-a-minority-kept-every-later-round-empty) covers what remains.

**Test.** `TestAFalseNormEmptiesNoRoundOfMembersInTwoSizeGroups`.

## A limit that the minimum could not spare emptied every third round

**How it showed.** Two honest trainers with `minimum_updates = 2` made about eight passes over their data, so their updates repeated. From round 116 on, 42 of 131 rounds were empty.

**Cause.** A limit started although it left too few full weights. The empty round ended it, and the next saved update renewed it. Every saved round had the member at its full weight, so the limit protected nothing.

**Fix.** When a limit starts, the `minimum_updates` members with the least evidence keep their full weight. Members that are away count, or a limited minority could train alone meanwhile.

**Silent members.** The same cycle remained while members that could replace the limited one sent nothing. Those that are away or have missed three rounds in a row now replace nobody, if the others are a majority,
which is the condition under which an empty round would end the limit anyway. Counting only the screened round's members was rejected, because a member that merely missed its quorum would shield an attacker.
Members that fall silent after a limit has started still cause empty rounds in their first three.

**Tests.** `TestScreeningStartsNoLimitThatLeavesFewerThanMinimumUpdates`, `TestNoLimitStartsThatASilentMinorityWouldHaveToReplace` and `TestLimitsStartWhileMostMembersAreSilent`.
