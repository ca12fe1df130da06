# Bugs in rounds

Most concern members that are absent or late, and `minimum_updates`.
Each entry describes the code of its time. Independent models found most of these bugs.

## Members that left in each round kept every reservation

**How it showed.** With `quorum_percent=40`, four of ten members that became idle in each round kept two live members out of 12 of 12 rounds.

**Cause.** Only a save or an expiry counted as a turn, not a slot that was freed by a loss of contact.

**Fix.** That counts too. A first version counted every reservation at the opening, and an existing scenario showed that members which had uploaded in
an empty round then lost their turn.

**Test.** `TestMembersThatLeaveInEachRoundDoNotKeepTheReservations`.

## With contract counts as weights, an absent large firm stalled the run

**How it showed.** Five of six members trained, and 36 of 36 rounds were empty.

**Cause.** The step followed the median weight of the whole roster, at which the two small firms sent too few entries to count.

**Fix.** The step follows the median weight, or the weight that `minimum_updates` members in contact reach if that is less. Weights are not
self-reported, so this applies in every round and needs no empty one first.

**Test.** `TestSmallFirmsAreSavedWhileALargeFirmIsAbsent`.

## A member with a high latency misses very short rounds (a stated limit)

**Finder.** An independent model that checked the cluster's fixes. A second one examined the cause.

**Cause.** Inclusion covers members that finish within 110% of the planned round, which allows 1 s for latency. At round trips of 600 to 700 ms, the two sequential
requests of each version took 1.4 to 1.7 s. The agent then pauses its downloads and warns.

| 1M parameters, `slowest_link_mbit=5` | Most consecutive missed rounds |
| --- | --- |
| `training_seconds=0`, three runs | 33, 39, 62 |
| The same with the agent's advice, `slowest_link_mbit=0.58` | 2 |
| `training_seconds=2`; `training_seconds=4` | 4; 3 |

No fix was attempted, and no test shows it.

**Lead.** Catch-up took 43 s for about 6 s of transfer. By a rough model, 40M parameters would take 15 to 20 minutes at 600 ms, above the guaranteed 15.

## Rounds of 2.2 times their plan, and a publication that paused for 5.9 s

**Found by** the [check of a release](release-check.md) and a [fault run](aggregation.md), both on an overloaded machine.

**The rounds.** In the state machine, a quorum that arrives at 1.65 times the plan gives 2.2 in every third round, if one awaited member is silent. That is the grace time.
It stays, because a slow honest member sends the same messages, and [without it](reserved-slots.md#one-extension-in-three-rounds) members missed 16 to 27 rounds in a row.
A punctual quorum is held to 110%. With 200 and 400 real agents beside coordinators that were not starved, the mean round was within 110% of the plan.

**The publication.** With real processes, one or all of four aggregators were paused just before a round closed. In 15 trials the version followed after 0.71 to 0.79 s, against
0.13 to 0.22 s without the fault. In 8 of them, a member that downloaded from a paused aggregator had its next task only after 3.8 to 3.9 s, one stall timeout later. The pause of 5.9 s did
not recur; that timeout and a loaded machine may explain it.

**Tests.** `TestASilentMemberDelaysALateQuorumByAtMostATenth` is expected to fail. `TestMergeLeavesAnUnreachableAggregatorAfterTheDefaultTimeouts` bounds the wait on a simulated clock.

**Second reader.** An independent model found that the change from "triples" to "doubles" in the title of the expected failure changed no check.

## A trainer whose step exceeds a blocking round is never saved

**Found by** a developer of pipelined rounds, who narrowed the definition of a live member instead.

**How it showed.** With real agents and `overlap = false`, each delta of the slower of two trainers arrived after its round, and none caused an update.

**Cause.** The agent takes an update from the residual alone only in pipelined rounds.

**Failed attempt.** It also did so in a blocking round, after two missed rounds, if the residual held an unsent delta. That saved the trainer, and was undone
after independent models had tested it:

- With `local_steps` and `quorum_percent = 30`, punctual members miss two rounds in a row, and their residuals filled rounds without training. Each of 12 real agents accepted 5 deltas in
  10 rounds, against 10 with 0.4.0. Waiting for a missed reservation and for the round's planned end corrected only this.
- In a private run, such a round has no entry in the privacy ledger. The trainer took that for a rollback, and never trained again.
- Under load, `TestAgentKilledAtEveryDurableStepConservesMass` failed. Its check assumes that the outbox stays empty without a delta.

**Test.** `TestTrainerWhoseStepExceedsABlockingRoundIsSaved` is expected to fail.

**Second reader.** An independent model found that the test now asks only for one saved update in 10 rounds, which is the promise and suits an expected failure; after a fix it should again require a second one.

**Fixed** later; see [round-length.md](round-length.md#steps-that-outlast-a-blocking-round).

## A member change during a publication missed the next round

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** 43 of 132 rounds had a weight that the operator had replaced before they opened.

**Cause.** The next round is planned before the publication is replicated, and only new settings or a removed member invalidated that plan.

**Fix.** The decision carries a digest of the admitted members, their contract counts and their limits, and opens no round if the state has another. A
digest needs no counter in each command that changes a member. With 1,822 changes, 0 of 670 rounds had an old weight.

**Cost.** Such a round opens with a log entry of its own.

**Test.** `TestAMemberChangeDuringAPublicationAppliesToTheNextRound`.

## A mistyped `minimum_updates` halted a run for good

**How it showed.** `run update --set minimum_updates=40` was accepted with six members, and could not be lowered again.

**Cause.** Nothing compared the value with the roster.

**Fix.** Once an update is saved, a rise above the number of members is refused.

**Test.** `TestNoUpdateLowersTheDerivedMinimumOrRaisesItAboveTheRoster`.

## `minimum_updates` could rise above the members that may train

**How it showed.** With three active members and a suspended one, `minimum_updates=4` was accepted. No round opened, and it could not be lowered.

**Cause.** The limit counted the operator's suspensions, which may be permanent.

**Fix.** The request handler refuses that value. The replicated command is unchanged, so stored logs replay as before.

**Test.** `TestMinimumCannotRiseAboveTheMembersThatAreNotSuspended`.

## `run update` lowered the derived `minimum_updates`

**Found by** three independent models, which tested rounds, a record of requests and the operator's commands.

**How it showed.** With 20 members, `--set minimum_updates=4` was accepted, and versions became sums of four updates instead of six.

**Cause.** The check compared the settings, and took the derived one for 4.

**Fix.** It also compares what both settings give for the run's members, which covers `quorum_percent`.

An independent model that checked this fix found that the refusal of a lower `quorum_percent` advised a new run. It now names the `minimum_updates` to set with it.

**Test.** `TestNoUpdateLowersTheDerivedMinimumOrRaisesItAboveTheRoster`.

## An outage between a round's close and its publication counted as training time

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** The quorum was lost for 40 s during a merge, and `trained_seconds` rose by 45 s. A run with a duration ended that much earlier.

**Cause.** The next round opens with the time since the close, up to a tenth of its deadline. The [rule for outages](bugs-rounds.md#an-outage-of-most-coordinators-counted-as-training-time) applied only to later intervals.

**Fix.** That first interval counts for at most 5 s. A record of the lost quorum was rejected, because a suspended leader has none.

**Cost.** Where a merge takes more than 5 s, a run lasts longer than its duration by the excess.

**Test.** `TestAnOutageBeforeAPublicationIsNotTrainingTime`.

## An outage of most coordinators counted as training time

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** After an outage of 45 s, a run of 40 s finished after 5 rounds, without annealing.

**Cause.** Idle time followed the replicated absence of members, which nothing can record without a quorum.

**Fix.** An interval of more than 5 s between two ticks, or from the last tick to the close, is idle. The same run now has 37 rounds.

**Test.** `TestAnOutageOfMostCoordinatorsIsNotTrainingTime`. Its first version also passed without the fix, because the clock of round 1 had not
started.
Its second version allowed none of the outage to count, and failed once by 0.3 ms: a tick that is proposed in the first second of an outage is
committed after it. It now allows the 5 s of the rule.

## A norm of 0 from a minority kept every later round empty

**How it showed.** After one empty round, 4 of 13 members that reported a large magnitude and a norm of 0 left 39 of 39 rounds empty.

**Cause.** The correction after an empty round ranked the reports by magnitude, and took the norm from the same single report. More generally, it
trusted that a member which reports a large magnitude also sends entries.

**Fix.** Magnitudes and norms are ranked separately, and a missing report limits nothing. No order statistic is safe against a minority that reports
large values and sends nothing, so the run also counts the rounds that were empty although enough updates arrived, and each after the first divides
the step by 16. That needs no report. It leaves the bounds alone, and a finer step with the same bounds admits no larger change.

| Option | Flaw |
| --- | --- |
| The rank `minimum_updates` plus the largest minority | Selects a hostile report whenever some honest members are absent |
| The smallest report after several empty rounds | One member would set the step after any outage |
| Refine after every empty round | The same: an outage says nothing about the step |

**Cost.** The refinement ends with the first save, so a minority that keeps lying, beside honest members that differ by more than about a factor of 10
and are mostly absent, makes saved and empty rounds alternate.

**Test.** `TestARoundSavesSoonWhateverAMinorityReports` builds real updates for random rosters, weights, absences, settings and false reports.

## After any restart of the coordinators, the result waited for stopped members until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** A trainer stopped, the coordinators restarted, and `export` after a later `run stop` took `deadline_seconds` instead of 15 s.

**Cause.** A member of which no replica had a poll counted as silent since the end of the run, however long before that they had restarted.

**Fix.** It has also been silent for the shortest uptime of the replicas, which the peer state now has. Soon after a restart, or while a replica is down, the wait remains.

**Test.** `TestMemberWithoutAPollIsAwaitedOnlyAfterARecentRestart`.

## A private run got a round after its last one, and never finished

**Found by** an independent model that checked a record of clients' requests against the promises, from another one's lead.

**How it showed.** `run update --set training_seconds=2.5` during the last round of a private run with a duration. That round closed empty, and the next one announced two remaining rounds.
A member that had spent its budget left the run, which then waited for its quorum. No budget was exceeded.

**Cause.** The leader estimated the remaining rounds again from the new planned length. The refusal to extend such a run compares only `duration_seconds` and `rounds`.

**Fix.** The repetition of an empty last round is the last round, unless the duration has changed.

**Test.** `TestEmptyLastRoundIsRepeatedAsTheLastAfterAChangeOfItsLength`.

## Rounds opened below the minimum, and their empty versions evicted the trained ones

**How it showed.** After the operator had suspended three of six members, the run published 44 empty versions in 45 s, and earlier versions could no
longer be exported.

**Cause.** Every suspended member counted towards the minimum, because a suspension by screening ends only while rounds continue. Retention counted
empty rounds.

**Fix.** No suspended member counts. If the round needs a member that screening has suspended, its suspension ends at once; it would have ended after
at most seven empty rounds anyway. Both retention settings count only trained rounds.

**Cost.** A run with many empty rounds can keep one checkpoint for each retained version. Deleting the extra ones early was rejected: a member's download of one would fail.

**Test.** `TestNoRoundOpensAfterTheOperatorHasSuspendedTooManyMembers`, `TestAnAutomaticSuspensionEndsIfTheRoundNeedsTheMember` and
`TestEmptyRoundsEvictNoTrainedVersion`.

## Accepted learning settings made every round empty

**How it showed.** `norm_bound_ratio=0.25`, `step_ratio=30`, or `density=1` with `partition_period=16` left all rounds after the first empty.

**Cause.** Each ratio had a range of its own, but the median member's entry count depends on them together. `minimum_entries` also ignored that a
round may admit fewer indices than `entry_limit`.

**Fix.** `step_ratio` is refused above a limit that derives from both bound ratios, and `minimum_entries` follows the admitted indices. A stored run
with such a setting saves through [the refinement](bugs-rounds.md#a-norm-of-0-from-a-minority-kept-every-later-round-empty).

**Cost.** A `step_ratio` above 8 is refused, although some such runs saved a part of their rounds.

**Test.** `TestEveryAcceptedSettingSavesEachRoundOfSimilarMembers`.

## `run update` continued a stopped run

**Found by** an independent model that checked a record of the members' requests, and by an independent model that tested the operator's commands.

**How it showed.** A run that was stopped in or after its last round could be extended, which cleared its result.

**Cause.** The state told a stopped run from a completed one only by its progress.

**Fix.** The stop is stored and logged, also for a finished run.

**Test.** `TestAStoppedRunCannotBeExtended`.

## An upgrade raised `minimum_updates` above the unsuspended members

**How it showed.** With three active and three suspended members, the upgrade of a run of 0.3.0 or earlier would derive a minimum of 4, which cannot be lowered.

**Cause.** The roster that justified the derived minimum included members that the operator had suspended.

**Fix.** The stored minimum stays unless enough members remain without those. An upgrade that 0.4.0 has made replays unchanged.

**Test.** `TestUpgradeKeepsAMinimumThatTheUnsuspendedMembersReach`.

## A round that needs a withheld update waits for its deadline

**Found by** a loaded run of the test of a changed web page, in which the only trainer logged "waiting for a round" for over 60 s.

**How it showed.** 80 edits of the page under load caused no stall. With the coordinator suspended for about a second around each edit, both runs stalled. So did one more loaded run of the unchanged test, whose rounds take about 0.2 s.

**Cause.** The edit fell between the agent's creation of an update and its receipt. The update is then withheld, and the agent gives no task until the round's
manifest shows whether it was saved. With one member, the round has no quorum and closes at its deadline, by default after 600 s. Training then continues.

**Fix.** The agent could not tell an update that the cluster may have from one that it cannot have. It now commits that difference just before an upload's
last byte, without which no coordinator admits an update, and undoes the commit if a hold or a restriction began during it. A withheld outbox without that commit
returns to the residual, which is discarded, and the round gives a second task. This covers a hold, an outage, an interrupted transfer and a restart.
A private trainer pays for both deltas.

An independent model that tested this fix found that the hold of an abandoned scan still kept an unsent outbox, because only the issue of a task turned
that hold into a discard request. With an unsent outbox, the request for a task now does.

**Cost.** One more commit per update, during its upload. A member whose disk is full no longer completes an upload. `state.db` has the new field `is_outbox_unsent`; an older outbox counts as sent.
A copy with an unsent outbox that is restored while the original's update is pending, and then gets a restriction, sends a second update. The cluster logs
that as a `replay`, as it does for a copy from before the delta, and the agent declares the loss.

**Still open:** a withdrawal after the last byte, if the cluster then drops the upload, as after a lost connection or the cancellation itself. Two designs were rejected:

- Keeping both digests and sending a second update. The first may be pending, or in the socket of a suspended coordinator, and no view shows either. The cluster logs
  the later of the two as a `replay` by an honest member. `TestWithdrawalDoesNotReplaceAPendingUpdate` fails if every withheld outbox is replaced.
- Letting a completely written upload wait for its receipt. Socket and proxy buffers would go on sending after the withdrawal.

A complete fix needs a replicated command that retracts a digest, and answers `stale` for it also after the round's publication.

**Tests.** `test_withdrawal_after_a_delta_does_not_stall_the_round` and `internal/member/withheld_outbox_test.go`, in which `TestWithdrawalAfterALostUploadRepeatsTheRound` is expected to fail.

**Second reading.** An independent model found the changed tests as strict as before (`TestUnresolvedOutboxIsNotReplacedInALaterRound` fails in 5 of 5 runs without its own fix), except that
with a deadline of 60 s two empty rounds satisfied `test_running_trainer_discards_withdrawn_contracts`, which therefore now counts rounds with an update.
