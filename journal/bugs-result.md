# Bugs in the run's result

Most came from a running tally that treated missing reports as evidence. A [paired evaluation](paired-evaluation.md) replaced it.
Each entry describes the code of its time. Independent models found most of these bugs.

## A restored `adapter` stopped every later delivery

**How it showed.** After an earlier result was copied from `adapters` to `adapter` with its times, each start exited with `Directory not empty`, and trained in no later run.

**Cause.** The archive's name consists of the modification time, the run and the version, which such a copy shares with its original.

**Fix.** A name that exists gets the first free suffix from `.2` on. Nothing is deleted, because the copy may have been changed.

**Test.** `test_restored_copy_of_an_archived_adapter_is_archived_again`.

## An earlier run of 0.1.0 or 0.2.0 exported its clearly worse last version

**How it showed.** After the upgrade, `export --run` of a run that a later one had followed wrote the last version instead of the best.

**Cause.** Those releases did not store that the last version was worse, and the upgrade derived it only for the newest run.

**Fix.** It derives it for the other runs too, and records the best version as their result. A cluster that has passed through 0.3.0 or 0.4.0 keeps the result that those gave.

**Test.** `TestArchivedRunOfTheFirstReleasesDeliversItsBestVersionIfTheLastIsClearlyWorse`.

## A clock step ended the wait for a result

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** The members' network was down after the last round, the coordinators restarted, and their clocks stepped forward by an hour. The result was version 6 of 7.

**Cause.** The time since the run's end was computed from an audit timestamp.

**Fix.** Each replica counts monotonic time since it applied the run's end.

**Cost.** If the votes are undecided, the agents are down and the waiting coordinator has just restarted, a result waits up to `deadline_seconds`, even long after the run's end.

**Test.** `TestFinishAgeIsALowerBound`, rewritten because it tested the removed computation.
An independent tester found that it had lost the cases in which the end of the run is unknown. `TestFinishAgeStartsAgainWithEachSnapshot` covers them.

## A continued run delivered damage if most trainers missed version 0

**Found by** the model that wrote the [new result rule](result-votes.md). An independent model that tested it proposed the fix.

**How it showed.** A result with the loss 2, against the base model's 4, was continued. The next version had the loss 3, and was delivered.

**Cause.** Without a report of version 0, a member's first report was compared with the base model.

**Fix.** If version 0 has the specification and the weights of the previous run's result, and the members had accepted that, their baselines carry over.
Each is still the member's own report on the same sample. It is used only if that member does not report version 0.

**Limit.** A run from an adapter that was trained elsewhere, or from an older run, has no such reports. Neither have members that join after the damage.
A minority's reports of version 0 cannot replace them, since one false report would then discard a healthy run.

**Tests.** `TestContinuedRunComparesFirstReportsWithThePreviousResult` and `TestBaselinesOfThePreviousResultReplaceMissingReportsOfVersion0`.

## A cut link between followers ended the wait for evaluations

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Four of seven members were evaluating, in contact with one follower. A request on the other made version 8 of 15 final after 15 s.

**Cause.** A replica that did not answer counted as one without contacts.

**Fix.** The leader lists the replicas that it reaches. While one of those does not answer, every awaited member counts as in contact.

**Cost.** If the trainers are down during such a cut, the wait lasts until its timeout.

**Test.** `TestContactsAreIncompleteWithoutTheAnswerOfAReplicaThatTheLeaderReaches`. The cut itself was run only by hand.

## Empty rounds made an unevaluated version the result

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** The trainers stopped at version 9 without evaluating it. After 17 empty rounds, `export` delivered its weights without a warning.

**Cause.** The distance at which members count as having stopped evaluating included empty rounds.

**Fix.** It omits them.

**Test.** `TestEmptyRoundsDoNotConfirmAnUnevaluatedVersion`.

## A trainer that evaluated an earlier version was not awaited for the result

**How it showed.** Three trainers needed 32 s for an evaluation, and evaluated version 256 after their submission of the last round, 257. Both versions were damaged.
`export` and all trainers delivered 257, although each trainer then reported the damage.

**Cause.** The trainer announced its preparation only before the evaluation of the last version. During an earlier one it sent no request, so its agent called it idle,
and the result did not wait for it.

**Fix.** During every evaluation, a thread reads the agent's status once a second, and announces the preparation while the run is finished. That also tells a restarted agent.

**Not chosen.** An announcement with the finished task misses a trainer that already holds the task of a round that closes without it. A request that counts as activity would make
blocking rounds wait for evaluations. A thread for the whole loop would make the result wait for a loop body that hangs, or that itself waits for the result.

**Test.** `test_result_awaits_a_trainer_that_evaluates_an_earlier_version`. The finder's scenario now delivers version 0.

## `run follow` exited in an outage of a minute

**How it showed.** After 110 s without a quorum, the run continued but `run follow` had exited with 3. The curve of `sparsemerge-evaluate` then lacks the versions that expire before its restart.

**Cause.** The operator's client ends a call after 60 attempts. By reading, the evaluator also never learned the address of a replaced coordinator.

**Fix.** The evaluator logs the outage and continues its stored curve, and takes the coordinators' addresses from each view.

**Test.** `TestEvaluationContinuesAfterAnOutageThatExceedsTheAttemptLimit`.

## A member without a remaining budget missed a run's result

**How it showed.** The member left run B before its first step. Its next start, after run C was created, joined C and exited with 1, without B's adapter.

**Cause.** A start delivers the result of the run in which the member has trained, and the withdrawal preceded that record.

**Fix.** The trainer also writes the record when it leaves a run because of its budget.

**Cost.** Without `--follow`, the next start only delivers that result, even with a higher `--epsilon`. The start after it, without `--resume`, joins the later run.

**Test.** `test_command_spends_its_budget_across_a_crash_and_then_leaves` has one more assertion.

## `export` named an outdated best version

**How it showed.** After waiting for the reports of version 5, `export` wrote that version, but said that the best was 4 and that too few members had evaluated 5.

**Cause.** It read the run's status before the wait.

**Fix.** It reads the status again after the wait.

**Test.** `TestExportDescribesTheReportsThatItHasAwaited`.

## Adding contracts paused an improving run

**How it showed.** After a restart with more contracts, the run paused and delivered version 14, which was worse than version 18.

**Cause.** Losses on the new held-out sample were compared with a loss on the old one.

**Fix.** Under the [new rule](result-votes.md), another base loss starts a new baseline.

**Test.** `TestHealthyRunDeliversItsLastVersionWhateverAMinorityReports`.

## A hold refused the repeated last loss, and the wrong version became final

**Found by** an independent model that checked the [fix for dropped losses](bugs-result.md#an-outage-of-over-two-minutes-dropped-the-last-losses-and-the-wrong-version-became-final).

**How it showed.** During an outage another process locked each member's `hold.lock` for 2 s, without a restriction. The result was version 16 of 20. 2 of 2 runs.

**Cause.** The hold canceled the loss, and the request for the result failed once. The trainer repeated the loss at once, still during the hold. It ignored the 409, and its next request for the result succeeded.

**Fix.** A loss that a hold refuses fails the next request for the result, like a canceled one, so the trainer repeats both until the hold ends. After each such failure the member is `preparing`,
so another member's request does not make the result final meanwhile.

**Cost.** A trainer gets the result only after the hold. If it exits after the 503 while its agent keeps running, the result can wait for it until the deadline.

**Test.** `TestLossThatABarrierRefusesFailsTheNextRequestForTheResult`.

## A member was idle before its last loss had arrived

**Found by** an independent model that checked the [fix for result requests](bugs-result.md#a-request-for-an-earlier-result-made-the-trainer-ready-for-the-next-run).

**How it showed.** A real agent had the readiness `idle` while it still retried its report of the last loss. The result does not wait for an idle member. No wrong result was reproduced.

**Cause.** The agent answers `POST /v1/evaluation` after at most 2 s, and the trainer's next request, for the result, made it idle at once.

**Fix.** In a finished run the agent reports `preparing` while it sends a loss. That took at most 2 minutes, until [that limit was removed](bugs-result.md#an-outage-of-over-two-minutes-dropped-the-last-losses-and-the-wrong-version-became-final).

**Test.** `TestMemberIsNotIdleBeforeItsLastEvaluationIsDelivered`.

## A trainer that would not evaluate delayed the next run until the deadline

**Found by** the rerun of an earlier case, after `run create` had begun to wait for the previous result.

**How it showed.** `run create` and `run continue` waited for a trainer that only waited for the next task.

**Cause.** In a finished run the agent reported every attached trainer as preparing, which makes the result wait for its evaluation.

**Fix.** It reports a trainer as idle once that requests the task after the finished one. A first version did so also for one that had had no task, which
would have missed an evaluator with a lost `state.db`.

**Test.** `TestResultWaitsOnlyForATrainerThatMayEvaluate`.

## Members that joined late paused a healthy run

**How it showed.** Every member's loss fell, yet the run paused and delivered version 6 of 22.

**Cause.** A member without a reference was compared with the other members' median gain.

**Fix.** The [new rule](result-votes.md) compares a member only with itself.

**Test.** `TestMajorityOfNewcomers`, `TestHealthyRunDeliversItsLastVersionWhateverAMinorityReports`.

## Members that enrolled after a run cancelled its damage verdict

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** All six members found the last version damaged. Eight firms enrolled, one of them reported, and `export` delivered the damage.

**Cause.** That report made all eight voters, since a finished run records no absence. The run then seemed to be one that most voters do not evaluate.

**Fix.** A report adds no voter to a run that has ended. Voters that joined after the newest confirmed version count as not evaluating only after three saved updates.

**Tests.** `TestLastMinuteMembersDoNotCancelDamage` and `TestLaterMajorityThatNeverEvaluatesGetsTheLastVersion`.

## Beside a private member, one false reporter could discard a run

**Found by** an independent model that checked the [rule for public losses](bugs-result.md#losses-on-public-text-discarded-a-healthy-run) before its release.

**How it showed.** Of three real agents, one reported losses on public text and one a slight false rise. Both honest losses fell up to version 7, and version 8
was damaged. `export` gave version 0.

**Cause.** While most voters reported held-out losses, only those moved the best version. Half of them can be a minority of all voters.

**Fix.** A version at which the loss of most evaluators did not rise at all is always the best. The held-out losses decide alone only failing that.

**Limit.** If the public losses rise while the held-out ones fall, the honest members disagree, and half of the held-out reports still keep the best version early.

**Test.** The case "false held-out majority" of `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`. Its case "public minority" had required that two members of five
hold the best version against three falling losses. The public losses now drift upwards there.

**Second reader.** An independent model found that the old case "public minority" was wrong, because it let a minority choose the best version, and kept its input as "falling public minority" with the correct version.

## Three members of ten made a damaged version the result

**How it showed.** All seven honest members reported a loss of 9.0 in place of 2.6, and that version became the best.

**Cause.** A majority of one version's reports moved the best version and every reporter's reference.

**Fix.** The [new rule](result-votes.md) needs a majority of all voters.

**Test.** `TestDamagePausesARunAndIsNeverDeliveredWhateverAMinorityReports`.

## A negative loss prevented the result

**How it showed.** `iterate_rounds` raised at the last version, at every start.

**Cause.** The protocol admits no negative loss, and only the last report's refusal was raised.

**Fix.** Such a loss is not reported, with a warning.

**Test.** `test_negative_loss_does_not_prevent_the_result`.

## A pattern that withdrew no contract dropped the last loss

**Found by** an independent model that checked the fixes of the wait for a result.

**How it showed.** The only member's last loss waited in a short outage, and the member excluded a directory that its trainer had never read. The result was version 3 of 5 of a healthy run.

**Cause.** The agent cancels a loss at a new pattern. The trainer did not repeat it, because `exclusions.txt` had changed, and did not evaluate again, because its scan found no withdrawal.

**Fix.** A monitor's check covers the patterns so far, so only a later change of that file prevents the repetition. A request for a discard still does, and so does any new pattern without a monitor.

**Tests.** The last two of `python/tests/test_last_report.py`.

## Members that joined during an overshoot kept its verdict

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Seven members joined six during an overshoot. At version 30 everyone had their lowest loss, and `export` gave version 3.

**Cause.** A newcomer's deficit is estimated from the others' samples. Members that gain less could never make it up, and only a new best version cleared it.

**Fix.** Deficits do not apply to a version that most of the established members accept.

The tester also read two opposite faults in the code, and both reproduced on the state machine. A newcomer that gains more than the others had no deficit, and confirmed
known damage; it now has the whole rise. A member whose sample changed twice in a row was compared with the base model alone; during known damage it must now reach the best version's median gain.

**Limit.** A member that changes its sample once during damage, to one that gains more, still has no deficit.

**Tests.** `TestNewcomersDoNotKeepTheVerdictOfAnOvershoot`, `TestNewcomersThatGainMoreDoNotConfirmKnownDamage` and `TestRepeatedSampleChangesDoNotClearKnownDamage`.

## One rising loss discarded a run in which some members never evaluate

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Of five members, two never evaluated, as with too few contracts to hold any out. Two reported a falling loss, and one a loss that
rose by 0.3%. `export` gave the untrained version 0 of 10. Release 0.4.0 gave version 10, and so did the new rule if the fifth member did not report.

**Cause.** The best and the confirmed version needed half of all voters, so each member that never evaluates counted against every version. An existing
test had shown this, and had been weakened.

**Fix.** While most voters evaluate, those two decisions are among the voters that have reported. Damage and pauses still need most of all voters. A
minority that is half of the evaluators could already have the last version delivered, by never reporting. An acceptance by fewer than half of all
voters does not end the wait for first reports.

**Failed attempt.** Counting only the members with a report up to the version let a minority move the best version before slower members first
reported. A report of any open version now counts.

**Limit.** If most evaluators report rises but are a minority of the voters, the last version is unconfirmed. Those reports cannot be told from real damage.

**Test.** `TestOneRiseDoesNotDiscardARunWithNonEvaluators`, `TestAcceptanceByAMinorityDoesNotEndTheWaitForFirstReports`,
`TestLateFirstReportsKeepAMinorityFromMovingTheBestVersion`, and the original assertions of `TestAQuarterOfTheRosterCannotMoveTheBestVersion`.

## `status` advised more training while the loss was not finite

**How it showed.** The last 16 evaluated versions had diverged, and the trend was `falling`.

**Cause.** The curve omitted them, and its last point was taken for the present.

**Fix.** The curve stores the newest such version, and is `rising` until a later one is finite. A curve without a recent point is `unknown`.

**Test.** `TestFallingPointsDoNotHideLaterVersions`.

## An older run's result replaced the member's adapter

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** A member trained in run 1 and only fetched the result of run 2. Without `joined-run.json`, as after an upgrade or the member guide's
step for a service, a start in run 3 moved that result to `adapters` and made run 1's `adapter` again.

**Cause.** Without that file, the trainer took the expected result's run from `training.json`, which only a round of training writes.

**Fix.** It takes the newer of `training.json` and `adapter/training.json`, by modification time. Release 0.4.0 stored no other order.

**Test.** `test_start_without_the_joined_run_keeps_a_result_newer_than_the_last_training`.

## One false report made a run deliver version 0

**How it showed.** A report of loss 0 and base loss 1000 for version 0 paused the run of nine later members.

**Cause.** That report became the median with which they were compared.

**Fix.** The [new rule](result-votes.md) compares a member only with itself.

**Test.** `TestOneEarlyReportIsNoBaselineForOthers`.

## An outage of over two minutes dropped the last losses, and the wrong version became final

**How it showed.** Two coordinators were down for 135 s while the trainers reported the last version. Every agent logged `evaluation not delivered`. The result was version 8 of 15
in a healthy run, and the damaged version 20 in another. 3 of 3 runs, and also on 0.4.0.

**Cause.** The agent gave up a report after two minutes, and nobody repeated it. A restart of the agent or a hold lost it too, and a request for the result could overtake it.
An agent that had started during the outage refused the losses of a member with its own budget, because it had no view that showed a private run.

**Fix.** A report has no timeout, and the agent requests the result only once none is pending. If a hold or a restriction has canceled one, that request fails once with 503.
The Python trainer sends the last loss again before each request for the result. It first checks its contracts, and sends nothing after a change of the discard request or of the exclusions.
An agent without a view checks the run's privacy before the delivery.

Storing the loss in `state.db` was rejected: it changes the format, and only the trainer knows after a restart whether a contract was withdrawn.

**Cost.** One more check of the contracts and one more report per run. Another trainer must repeat its loss itself to survive a restart of the agent.

**Not fixed.** An agent of 0.4.0 still drops a report after two minutes. Beside a silent coordinator an outage of 70 s sufficed for that, and the result was wrong; with 33 s it was right.

**Test.** `TestLossPrecedesTheRequestForTheResultAfterALongOutage`, `TestRestrictionCancelsALossAndFailsOneRequestForTheResult`,
`TestAgentWithoutAViewSendsTheLossOfAMemberWithABudgetOnlyInAPrivateRun`, `python/tests/test_last_report.py`.

## Losses on public text discarded a healthy run

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release, from the code.

**How it showed.** Two of three real trainers had their own `--epsilon`, and all trained on text unlike the public one. The held-out loss fell from 2.69 to 1.37,
the public loss rose by 1.4%, and `export` gave version 2 of 24. A rise above 2% also paused the run. Release 0.4.0 gave the last version.

**Cause.** [Such members' public losses](bugs-privacy.md#members-with-their-own-privacy-budget-hid-damage) had the tolerances of a private run. But healthy training raises that loss.
Changes of the loss in plain LoRA training of Pythia-14M, one seed:

| Training | Steps | Held-out | The 256 public tokens | The whole packaged text |
| --- | --- | --- | --- | --- |
| Contracts | 16 | -1.6% | +0.2% | +1.5% |
| Contracts | 256 | -7.4% | -3.9% | -3.4% |
| Go source code | 256 | -4.0% | +19.3% | +16.3% |
| Contracts, with noise of 3 times the gradient | 128 | -2.8% | +3.7% | +0.6% |
| The same with 30 times | 128 | +2.0% | +4.6% | +4.3% |

**Fix.** In a run without privacy, a public loss counts as risen only beyond 25% of the base loss above its baseline, which follows the best version. While most
voters report held-out losses, only those move the best version. The case above now gives version 24, and the damaged round of the earlier bug is still rejected.

**The limit on real trainers.** A healthy run of 32 rounds on Go source code lowered the held-out loss by 1.4 nats. It raised the loss on the 256 tokens by 18%: by at most 2% per version,
and 15% within 16. The damaged round raised the loss of most members by at least 32% in 8 runs of 8. A much lower limit would therefore pause healthy runs that are evaluated rarely.

**Cost.** If most members have their own budget, slow or moderate damage is delivered, as in 0.4.0.

**Failed attempts for private runs,** whose result is still chosen on the public text:
- A longer text. The last column has the wrong sign as often as the one before it. In real private runs it [does help](bugs-privacy.md#a-private-run-discarded-its-gain-because-of-256-public-tokens).
- The tolerance of 25%. It would deliver the last row, and [small damage by noise](bugs-privacy.md#a-small-private-consortium-made-the-model-worse) is the usual one there.
- Held-out losses with noise, by calculation only. Sixteen reports at epsilon 8 need a noise multiplier of 3 with a whole second budget, and 16 with a tenth of the
  first. The changes of single sequences had a root mean square of up to 0.5 nats. Clipped there, the mean of 64 contracts has noise of 1.0% or 5.6% of the base loss,
  and longer sequences give fewer contracts. Only the first beats today's 2%. It needs a new disclosure, and a proof that no contract is ever both held out and trained on. It was not built.

**Tests.** `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`. `TestPrivateRunDoesNotDeliverSmallDamage` is expected to fail.

## Losses on public text were shown as the held-out loss

**How it showed.** With half of the members on their own `--epsilon`, `status` showed a mixture of both losses, and `export --best` gave version 6 of 32.

**Cause.** The aggregate ignored `is_public`, and [public losses held the best version back](bugs-result.md#losses-on-public-text-discarded-a-healthy-run).

**Fix.** A run without privacy aggregates only held-out losses. If most of its reporters are private, it names no best version.

**Test.** `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`.

## A deleted version became the result

**How it showed.** After `run update` raised `version_retention`, late reports made a deleted version the best, and `export` failed.

**Cause.** The window for reports followed the current setting.

**Fix.** The oldest open version is stored, and never falls.

**Test.** `TestLongerRetentionDoesNotReopenDeletedVersions`.

## A refused result was requested without end

**Found by** an independent model that read the fixes to the agent. It found no trigger, so the test injects the refusal.

**How it showed.** If the agent kept refusing the result of the current, finished run, the Python API repeated the request without a message.

**Cause.** It took each refusal for an extension, and got the same finished task again.

**Fix.** A refusal after the repetition of the same finished task raises an error with the agent's message.

**Test.** `test_permanently_refused_result_ends_the_loop_with_its_cause`.

**A lead that was no bug.** A lagging replica causes no such refusal, because the result and the view are both read behind a linearizable barrier:
`TestLaggingCoordinatorDoesNotRefuseTheResultOfAFinishedRun`. The one failure that suggested it probably came from a test that asked after the last update was saved, but
before its version was published.

## `run create` and `export` waited ten minutes for trainers that never evaluate

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Agents of 0.4.0 had socket trainers that never evaluate and keep polling for tasks. After the run, `run create` had not returned
in 100 s. Release 0.4.0 returned at once.

**Cause.** The result [awaits first reports](bugs-result.md#the-result-became-final-while-trainers-were-evaluating) of preparing trainers until `deadline_seconds`. Such an agent reports that
readiness until the next run. So does a current agent whose trainer has requested `/v1/run` to wait for the next run.

**Fix.** A member with three saved updates and no report is awaited for one minute. The Python trainer evaluates after its first delta, so its slow
first evaluation keeps the full timeout.

**Cost.** Such members still delay the first request for a result by a minute. A trainer that evaluates only the last version has only that minute.

**Test.** `TestPreparingMemberThatHasSkippedEvaluationIsAwaitedForAMinute`, `TestOnlyAMemberWithSeveralUpdatesAndNoReportHasSkippedEvaluation`.

## A trainer that was down during a replacement never delivered its result

**How it showed.** `member/adapter` and `adapters/` lacked the run in which the member had trained.

**Cause.** A start knew only the current run. The adapter was also written without fsync.

**Fix.** Before it leaves [the joined run](bugs-training.md#a-trainer-without---follow-joined-another-run), the trainer has the agent write that run's result with the export's
code, which needs no base model. The directory is fsynced before and after its rename.

**Test.** `test_restart_delivers_the_replaced_run_and_only_a_new_start_joins_the_next`. No test cuts the power.

## A request for an earlier result made the trainer ready for the next run

**Found by** an independent model that read the fix for [`/v1/adapter`](bugs-training.md#round-1-opened-before-a-following-trainer-had-loaded-its-model).

**How it showed.** After `GET /v1/result` for a replaced run, the agent reported a trainer for 10 s, which starts the clock of the next run's round 1.

**Cause.** The request counted as one for a task.

**Fix.** Both routes make the trainer idle.

**Test.** `TestRequestForAnEarlierAdapterDoesNotMakeTheTrainerReady`.

## The result became final while trainers were evaluating

**How it showed.** A damaged last version became final after `run create`, after a follower paused for 5 s, and when the trainers had evaluated no
earlier version.

**Cause.** `run create` did not wait. The wait measured a loss of contact from the start of the request, and covered only members with an earlier
report.

**Fix.** The state machine refuses a new run while a result is pending, and all requests share one wait. It covers every voter, and gives each 15 s
from its last contact. A member that never evaluates ends it by requesting the result. A first version also awaited the trainers of a run that had not
trained, so one that was still reading its contracts delayed `run continue` by ten minutes.

**Test.** `TestNextRunWaitsForTheEvaluationOfTheLastVersion`, `TestEvaluationWaitEnds`, `TestUntrainedRunAwaitsNoEvaluation`.

## One member's revocation failed every other request for the result

**Found by** an independent model that tested the cluster under faults. No release has this bug.

**How it showed.** The first member to request a run's result was revoked, or rotated its key, during the wait for evaluations. The other trainers then exited with
`the key was replaced or revoked during the request`, and so did `export`.

**Cause.** All requests to a replica share one recording of the result. It inherited the first request's context, with the key that every command is checked against.

**Fix.** The recording has a context of its own. No other shared call executes a command.

**Test.** `TestRevocationOfTheFirstRequesterFailsNoOtherRequestForTheResult`.

## Rising baselines hid damage from every member

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Each version lowered the loss of six members of ten by 0.005 and raised that of four by 0.04, in turns. All went from 2.60 to 3.25, and the
last version was the best and the result. Noise and seven false members of twenty did the same to an even rise.

**Cause.** A best version replaced every reporter's baseline, so a rise was forgotten whenever some majority improved.

**Fix.** A baseline remembers how far it is above its lowest value. Beyond 0.4% of the base loss, or the member's own noise, that counts in each of its votes.

**Failed attempts.** Never raising a baseline lost the best version and the pause of the real run with 400 members. Limiting a baseline when it moves biased it before
the member's noise was known. With 40 members and noise of 0.4 nats, 18 to 33 of 40 plateaus of 200 versions then paused, against 3 before. Tolerating noise only
at the vote gave 19 to 31, although the existing test's seed passed.

**Cost.** Tolerating it at both points gives 5 of 40, and none with noise of 0.25. A member whose loss has risen for good keeps voting against later versions.

**Limit.** A member whose loss fluctuates by more than 2% of the base loss still forgets rises of that order.

**Test.** `TestChangingMajoritiesDoNotHideRisingLosses`, over 60 seeds.

## 20 s without contact to the members made a damaged version final

**Found by** an independent model that checked the [fix for outages of the cluster](bugs-transfers.md#running-members-counted-as-absent-after-an-outage-and-the-wrong-version-became-final).

**How it showed.** One member requested the result, and then no member reached the coordinators for 20 s, although those kept their quorum. The result was the damaged version 20,
or version 8 of 15 in a healthy run. 4 of 4 runs, and also on 0.4.0.

**Cause.** A replica forgot a member 2 s after its last view request, so a silent member looked like an idle one, and was awaited for 15 s.

**Fix.** Each replica retains the readiness of each member's last view request with a tag. For the result, a silent member keeps the newest such readiness until its silence has lasted
the wait's timeout. An agent that is stopped reports `idle` first. Requests without a tag do not count, because the search for a replica sends `idle` from an agent that has a loss to deliver.
If no replica has heard from an evaluator, as after a restart, it counts as `preparing` at the end of the run, whose time is in the audit log.

| Option, rejected by reasoning | Why |
| --- | --- |
| Pause the wait while no member at all is in contact | One member on another network ends the pause, and `export` with stopped agents never ends it |
| Await every silent evaluator for the whole timeout | Each `export` long after a crash would take ten minutes |
| Replicate each readiness | It changes the state's format, and adds a command per change of readiness |
| Remove the pause after a lost quorum | After an outage longer than the timeout, only that pause awaits agents of 0.4.0 |

**Cost.** If the votes have not decided, the result waits up to `deadline_seconds` after agents were killed, were stopped during an outage, or were stopped with release 0.4.0 while their trainers ran.
So it does if the coordinators restart within that time of the run's end while the agents are down. Stopping an agent during an outage takes 3 s more. The peer state has one more optional field.

**Not fixed.** An outage that outlasts the timeout looks like members that have left. `TestResultThatIsFirstRequestedLateInAnOutageAwaitsARunningMember` is expected to fail.
A replica that fails loses its polls, so an older `idle` on another replica can count for a member that falls silent at the same time.

**Test.** `TestEvaluationWaitOutlastsTheStallTimeoutOfARunningMember`, `TestResultAwaitsASilentMemberWhoseLastPollWasPreparing`, `TestResultDoesNotAwaitAStoppedAgent`.

**Second reader.** An independent model found the changed `TestEvaluationWaitOutlastsTheStallTimeoutOfARunningMember` stricter than before; it caught 3 of 3 mutations.

## A member kept an obsolete result after an extension

**Found by** an independent model that tested `sparsemerge-train` and the Python API, and by an independent model that tested the member agent through
its socket.

**How it showed.** The export had version 8 and the member version 3. A member that returned after the next run's start was referred to a finished
task that never came.

**Cause.** A result was identified by its run alone. An empty `version_path` meant the last version, whichever the trainer had.

**Fix.** The path is empty only if the last finished task has the result's version, and the trainer compares that too. The agent answers 409 for a run
that is not finished, and `iterate_rounds` then continues. `wait_for_next_run` also returns at a newer version.

**Cost.** An agent that restarts between the finished task and the result downloads the result.

**Test.** `TestResultRefersOnlyToAFinishedTaskOfItsVersion`; `test_member_lifecycle.py`.

## `status` called every run on coordinators up to 0.3.0 damaged

**How it showed.** A healthy run had "Result version 0, because the last version is clearly worse".

**Cause.** Those releases send no `result_version`, which decoded as 0.

**Fix.** An absent `result_version` decodes as the last version.

**Test.** `TestStatusWithoutAResultVersionHasTheLastVersionAsItsResult`.

## Withdrawn, idle and revoked members paused a run

**Found by** independent models that tested rounds, the members' life cycle and the coordinators.

**How it showed.** Four of ten members withdrew, never trained or were revoked, and their false reports paused the run. A suspended member also
delayed each result by a minute.

**Cause.** They left the denominator, but their reports still counted.

**Fix.** The [new rule](result-votes.md) stores one set of voters, and a member that leaves it takes its reports along.

**Test.** `TestMembersThatDoNotTrainCannotPauseARun`, `TestRemovedMembersTakeTheirReportsAlongAndAreNotAwaited`.

## A version that nobody had evaluated became the result

**How it showed.** With all trainers down, `export` made a damaged last version final.

**Cause.** A missing report passed as the absence of damage.

**Fix.** The [new rule](result-votes.md) delivers the newest version that half of the voters confirmed, and says so. It costs the training after that
version.

**Test.** `TestMissingReportsDoNotConfirmTheLastVersion`, `TestLateReportsDoNotChangeADeliveredResult`.

## Damage that differed between members was delivered

**How it showed.** Seven members' losses rose by 0.15 to 3.9 without a warning, while equal rises of 0.15 paused the run.

**Cause.** The spread of the rises was taken for their noise.

**Fix.** The [new rule](result-votes.md) takes each member's noise from its own reports.

**Test.** `TestRisesOfDifferentSizesAreARegression`.

## An upgrade lost a run's best version, or its tolerance

**How it showed.** After an upgrade from 0.1.0, a worse version became the best and the best was deleted. After one from 0.3.0, a rise of 0.1% counted
as clearly worse.

**Cause.** The upgraded trend had no references, or no median improvement.

**Fix.** The upgrade [derives each member's baseline](result-votes.md), from which its tolerance follows.

**Test.** `TestUpgradeKeepsTheBestVersionAndTheDamage`.

## The best version moved after the voters had asked for it

**How it showed.** A run whose only member had evaluated the last and the best version ended undecided after 48 s, in one run of a test.

**Cause.** The exact score of the best version, 8, replaced that of its preview and was slightly higher than the preview's of version 12. The leader then made 12 the best.
The member had already been told that it lacked no candidate, and waited for the result without the exact score of 12. Any voter's late report could do that to all the others.

**Fix.** Once a voter has reported the exact last version, previews nominate no other version. Asking for candidates again during the wait would have needed a change of the trainer's protocol, and another download for each move.

**Test.** `TestReferenceOfTheResultStaysAfterAVoterHasAskedForIt`.
