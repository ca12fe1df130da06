# Bugs in private training

The budget must be charged before anything is sent, and must survive restarts and restored directories.
Each entry describes the code of its time. Independent models found most of these bugs.

## The Python API uploaded an outbox before it stored the budget

**How it showed.** A program with `PrivateTraining(epsilon=3)` first sent the update that it had trained without privacy.

**Cause.** `get_adapter_config` starts the agent, and only `iterate_rounds` stores the budget.

**Fix.** See [the hold](bugs-exclusions.md#training-on-a-removed-contract-was-sent). An old copy of the directory does not upload its outbox either, because the original may have
withheld it.

**Test.** `test_agent_is_held_until_the_loop_has_stored_its_restrictions`.

## `member check` passed a damaged privacy ledger

**How it showed.** With one digit of the ledger changed, every check was `ok`, and the trainer exited with "its checksum is wrong". No privacy was lost.

**Cause.** Only the trainer verified the checksum.

**Fix.** The check verifies it too. The checksum covers Python's JSON formatting, so Go sorts the keys and formats each value as Python does. The agent is unchanged.

**Test.** `test_check_verifies_the_checksum_of_the_privacy_ledger`.
The fixture `writePrivacyLedger` wrote no checksum, which the check now refuses as the trainer does. It writes one now.

## `member check` passed a restored directory with an outdated privacy ledger

**How it showed.** After a restore without `state.db`, the check exited with 0 and said that the agent continues. The trainer then exited with 1. No privacy was lost.

**Cause.** The check compared the ledger and the exclusions only with the local state, and skipped that without one. Only the cluster's mark reveals a restore.

**Fix.** The comparison follows the view. It uses an in-memory copy of the state, or an empty state, that has adopted the cluster's mark, as the agent's will.

**Test.** `TestCheckComparesARestoredDirectoryWithTheMarkOfTheCluster`.

## `member check` reported a ledger with another float notation as damaged

**How it showed.** With `1E-7` in place of `1e-07`, the check advised a restore of the privacy ledger, and the trainer trained with it. No release writes that notation.

**Cause.** The trainer hashes the parsed values, and the check hashed the text of each number.

**Fix.** The check formats a float as Python's `repr` does. Both gave the same text for 3.4 million random and boundary values.

**Test.** `test_check_accepts_each_notation_of_a_float_that_the_trainer_accepts`.

## Exact copies were two privacy units

**How it showed.** With `--distinct-contracts`, one text under two `"contract"` values, or as a document and a record, was two units with twice the influence.

**Cause.** Copies were merged by a digest that includes the `"contract"` value.

**Fix.** Of the groups with the same passages, only one is a unit. It costs one pass over the passages' keys per start, if any record has that field.

**Test.** `test_exact_copies_with_different_contract_values_are_one_distinct_contract`.

## Round 1 of a short private run spent half of the budget

**How it showed.** A run of 40 s had over 30 rounds, and the first took 50% of the Rényi divergence.

**Cause.** Before any measurement, the leader counted rounds of the planned 60 s. A round with fixed steps can end much sooner.

**Fix.** Until one is measured, such a run is estimated at 64 rounds or more. That also fixes the budget's order, and members of 0.4.0.

**Cost.** A run that really has few rounds gets little from its first. Its order, chosen for 64 rounds, needs up to 11% more noise
(3 rounds, sample rate 0.16, epsilon 3), and none more in most of the 32 combinations that were computed.
A run with `local_steps` and a duration plans its first step size for 64 rounds too.

**Test.** `TestFirstRoundWithFixedStepsIsNoLargerAShareThanLaterOnes`.

## A higher budget inflated the reported spent epsilon

**Finder.** An independent model that checked the fixes of the member's side, with random sequences of budgets.

**Symptom.** The reported value fell at a later charge, once from 5.48 to 0.96. The earlier value was the wrong one: the same releases were reported as 4.72,
or as 14.74 after `--epsilon` went from 5 to 20. The enforcement of the budgets does not use this value, and no value was too low.

**Cause.** A new budget replaced the order of the earlier one, which had given the tightest bound. The next charge used only the new order.

**Failed attempt.** Keeping the maximum of the old and the new value preserves the inflated one. In 2,939 random rounds, 12 reports exceeded the budget, one with 73 of 8.

**Fix.** The ledger keeps `earlier_orders`, which makes it format version 4. Older ledgers open with an empty list.
Decreases went from 12 in 2,829 random rounds to 1 in 3,030 (19.5 to 18.4). There a new budget's order gives a tighter bound, which is correct.

**Tests.** `test_higher_budget_does_not_inflate_the_spent_epsilon` and `test_restored_delta_restores_the_spent_epsilon`.

## The last round of a private run left no budget for what followed

**How it showed.** After an extension during the last round, every member withdrew and the run waited. So did a small run in which one trainer
was stopped between the last round's ledger entry and its submission.

**Cause.** The last round spends the whole remainder, and a member without a budget leaves.

**Fix.** The extension of a private run is refused once its last round has opened. A member that must repeat that round takes steps that sample no
contract, which cost nothing. The first form of the refusal looked only at the open round, and missed a last round that had closed empty.

**Failed attempt.** A zero delta sends only the residual. With an empty residual the update does not count, and 52 rounds in a row closed empty.

**Cost.** A finished private run needs `run continue`.

**Tests.** `TestPrivateRunCanBeExtendedOnlyBeforeItsLastRound`, `TestPrivateRunCannotBeExtendedAfterItsLastRoundClosedEmpty` and `test_run_finishes_after_a_stop_between_the_last_ledger_entry_and_its_submission`.

## One outage in a private run ended a member's training

**How it showed.** After an outage of two rounds, the trainer reported that its intact privacy ledger was rolled back, and refused every later start.

**Cause.** The agent had sent a late delta in a round without a task. The trainer took a saved round without a ledger entry for a rollback.

**Fix.** The agent again takes no update from the residual alone in a blocking round. That reopens [a lesser bug](bugs-rounds.md#a-trainer-whose-step-exceeds-a-blocking-round-is-never-saved).
The trainer also leaves the decision to the [state marks](state-marks.md), which count the deltas themselves. A saved round remains evidence only after a declared
state loss, and only while the ledger has no round since format version 1. Either change alone prevents the symptom.

**Tests.** `TestPrivateRoundGetsNoUpdateWithoutADelta`, `test_late_delta_that_a_later_round_has_saved_is_no_rollback` and
`test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks`.

## A coordinator of an earlier release dropped the settings of a new run

**How it showed.** During a rolling upgrade from 0.1.0, `run create --set privacy.epsilon=8` succeeded and created a run without privacy.

**Cause.** Only an upgraded coordinator checked the releases, and an old one ignores unknown fields.

**Fix.** `run create`, `run update` and `cluster restore` answer `conflict` if the replica that would receive them lacks the route of the [command
count](bugs-operator.md#a-delayed-command-undid-a-later-confirmed-one).

**Test.** `TestSettingsAreNotSentToACoordinatorOfAnEarlierRelease`.

## An older ledger undid a lowered `--epsilon`

**How it showed.** After `--epsilon 8`, a backup of the ledger, `--epsilon 2.9` and a restore, the member spent up to 8.

**Cause.** Only a private delta advanced the ledger's sequence, and the agent recorded that there is a budget, but not its value.

**Fix.** The ledger, in format 3, has a revision that increases whenever the member states its budget. The agent stores the value, refuses a higher one with
an older revision, and includes the value in the [mark's tag](bugs-restore.md#a-lost-or-restored-file-lifted-a-restriction). Advancing the sequence instead would have let one delta without privacy pass.

**Test.** `TestOlderLedgerDoesNotRaiseTheBudget`, `test_restated_budget_has_a_higher_revision_also_after_a_restore`.

## Passages of a round that a crash lost counted as used

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** By reading: they came again only in the next epoch.

**Cause.** The position advances with each passage, long before the agent accepts the round.

**Fix.** A checkpoint holds the position before and after the last round, and the agent's sequence at its end. A start rewinds to the end of the last
accepted round.

**Test.** `test_restart_continues_after_the_last_accepted_round`.

## Other contracts could split one contract into two privacy units

**Found by** the author of the [search for drafts](privacy-unit.md), as a known limit.

**How it showed.** Two drafts were not compared if 16 other contracts lay between them in each band that they share, as among contracts from one form.

**Cause.** The bound on neighbors.

**Fix.** Private training repeats the search without that bound. Two texts are then drafts if they share a band and 55% of their sketches, which depends only on the two.

**Cost.** At each private start without `--distinct-contracts`. For synthetic sketches that each share 60% with one form, the search takes 25 s of CPU instead of 1 s
for 10,000 contracts, and 87 s instead of 6 s for 30,000 (one run each, on a loaded machine). The comparisons grow with the square of that number.

**Test.** `test_contracts_from_one_form_do_not_split_a_privacy_unit`.

## A private run discarded its gain because of 256 public tokens

**Found by** a review of the [result's](run-result.md) stated limits. An independent model that checked the result rule showed it on real trainers.

**How it showed.** Four members with 200 contracts each trained Pythia-14M for 8 rounds, once per row. The losses are changes from the base model, in nats.
The first is that of 196 excerpts of unseen contracts, with a standard error of up to 0.012.

| Epsilon, gain | Version 8: contracts | 256 public tokens | 2,048 public tokens | Result | Its change on contracts |
| --- | --- | --- | --- | --- | --- |
| 1, default | -0.000 | -0.002 | +0.001 | 8 | -0.000 |
| 1, 3 | +0.001 | -0.007 | +0.002 | 8 | +0.001 |
| 1, 4 | +0.005 | +0.005 | +0.002 | 4 | +0.003 |
| 3, 3 | +0.001 | +0.001 | +0.002 | 1 | +0.000 |
| 8, default | -0.005 | -0.012 | -0.007 | 8 | -0.005 |
| 8, 2 | -0.004 | -0.000 | -0.004 | 8 | -0.004 |
| 8, 4 | +0.022 | +0.073 | +0.023 | 0 | 0 |
| 30, 1.5 | **-0.020** | +0.002 | -0.015 | 1 | **-0.000** |
| 100, default | -0.043 | -0.022 | -0.038 | 8 | -0.043 |
| 100, 1.5 | **-0.043** | +0.043 | -0.012 | 2 | **-0.014** |
| 100, 2 | +0.009 | +0.083 | +0.054 | 1 | -0.006 |
| 100, 3 | +0.194 | +0.262 | +0.254 | 0 | 0 |

**Cause.** The members evaluated the probes of step-size control. Their sampling error is as large as the gain of a small private run.

**Fix.** A member that has a tokenizer evaluates the whole packaged contract. Its sign is wrong only in the first row, where nothing changed.
Three rows were run again, with new noise. "30, 1.5" now delivers its gain of 0.021, and "8, 4" still rejects its damage. "100, 1.5" still gives version 2, with 0.009 of a gain of 0.017.

**Cost.** An evaluation takes about eight times as long, so a slow member evaluates fewer versions.

**Not built: held-out losses with noise.** One report per member, of its 10 held-out contracts' changes clipped at 0.05, with a whole second budget, was resampled
from these runs. It had the right sign in 50 to 63% of draws at epsilon 1 and 3, and in 88 to 100% at epsilon 8. That is no better than the longer text, compares only
two versions, and discloses more.

**Still open.** Damage below 2% is delivered, and the text says little about data that is unlike it.

**Tests.** `test_command_spends_its_budget_across_a_crash_and_then_leaves` compares the report with the whole text's loss. `TestPrivateRunDoesNotDeliverSmallDamage` is expected to fail.

An independent reader found the first test as strict as before: it still compares the delivered model with the cluster's figure within 1e-4, and was wrong to require a report
of version 0, which its crash can prevent. `test_member_with_its_own_epsilon_reports_only_the_public_loss` is stricter, because it now also requires `is_public` of each report.

## Members with their own privacy budget hid damage

**How it showed.** Two of three members passed `--epsilon` in an ordinary run, and a damaged last version was delivered.

**Cause.** They counted in the denominator, but reported nothing.

**Fix.** They report the loss on public text, marked `is_public`, which has the [wider tolerance](result-votes.md) of a private run.

**Test.** `test_member_with_its_own_epsilon_reports_only_the_public_loss`.

## A private member paid for a round that only repeated an empty one

**Found by** an independent model that ran `test_empty_rounds_spend_nothing` on loaded cores before this release.

**How it showed.** Three steps were charged for two trained rounds. The agent's ledger had an update for round 4 before that round's delta. Delaying the trainer there repeated it.

**Cause.** The trainer asks whether its last delta is unsent after it has received the task. In between, the agent can send that delta by itself.
It [no longer does so](bugs-privacy.md#one-outage-in-a-private-run-ended-a-members-training) in a run that requires privacy, but still for a member with its own budget in a pipelined run.

**Fix.** An update of the task's round or a later one also shows that the residual is being sent again.

**Test.** `test_round_for_which_the_agent_has_resent_the_residual_spends_nothing`.

## A thief's saved update ended a member's private training despite `--ledger-is-complete`

**Found by** an independent model that checked the [fix for a thief's marks](bugs-certificates.md#a-state-mark-from-a-stolen-key-excluded-the-member-after---reinvite).

**How it showed.** A copy of a member's directory trained one round of a private run. After `--reinvite` and `member join --ledger-is-complete`, the member's trainer
still said that the ledger "lacks round 2", and marked it as incomplete permanently.

**Cause.** The trainer has a second check, which compares the ledger with the member's last saved round. The statement covered only the marks, and its tests had no saved update.

**Fix.** The statement also stores the run and the cluster's last saved round, which the status gives as `foreign_saved_round`. The trainer demands entries only for later rounds.

**Test.** `test_member_trains_after_the_update_of_a_thief_was_saved`, and for `foreign_saved_round`, `test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks`.

**Second reading.** An independent model found the changed `test_saved_round_reveals_the_rollback_of_a_ledger_without_state_marks` as strict as before, because it only adds a case and expects the same refusal for the same status.

## `--epsilon` with `--scan-only` stored no budget

**How it showed.** The command succeeded, and the next start without the flag trained without privacy.

**Cause.** A scan returns before the restrictions are stored.

**Fix.** The combination is refused.

**Test.** `test_scan_refuses_a_privacy_budget_that_it_would_not_store`.

## A task's schedule could overspend a member's budget

**How it showed.** With a `progress` above 1 in one task and `remaining_rounds` of -1 in the next, the ledger reached epsilon 5.85 of 3. An unchanged coordinator sends neither.

**Cause.** The round's share of the remaining budget was computed from these values unchecked, and exceeded 1.

**Fix.** The trainer refuses a `progress` outside 0 to 1, and fewer than one remaining round. The share is then at most 1.

**Test.** `test_task_with_an_impossible_schedule_cannot_exceed_the_budget`.

## A small private consortium made the model worse

**How it showed.** Four members with 200 contracts each spent epsilon 8, and their last version was 0.010 nats worse than the base model.

**Cause.** The benefit of a round grows with its step, and the damage with the step's square over the member count. The gain falls with the
member count only down to 16 members, and the limit on a member's noise did not depend on the count.

| Gain, 4 simulated members, 6 rounds, one seed | 1 | 0.5 | 0.25 | 0.125 |
| --- | --- | --- | --- | --- |
| Change of the test loss | +0.013 | -0.001 | -0.002 | -0.002 |

The best step is about a quarter, which is 4 / 16. The square root of the member count would give a half, which only breaks even.

**Fix.** Below 16 members, the signal that gets the full rate rises in proportion. The task has `roster_count` for it.
A lower gain was not chosen: it would also slow a few members with large batches, whose steps have little noise.
The original case now changes the loss by -0.005. A trainer of 0.4.0 keeps its old rate, and the run's rate is still the lower limit of a step.

A member with its own budget in a run without privacy had no limit on its noise at all. One such member raised the loss by 0.13, and its run paused itself
in a test. The limit now applies there too, down to a tenth of the run's rate; that share was not tuned.

**Cost.** Small batches take smaller steps: in a private run only below 16 members.

**Tests.** `test_fewer_members_need_more_signal_for_the_full_rate` and `test_single_private_member_takes_small_steps`.

## A lower budget changed the reported spent epsilon

**Finder.** An independent model that tested the member's side.

**Symptom.** The same updates were reported as 7.11, 21.5 and 5.75 after `--epsilon` went from 8 to 3.

**Cause.** Each report computed the value again, but `store_own_budget` resets the order at which it was accounted.

**Fix.** The ledger's file already has `spent_epsilon`. It is now read, and computed again only at a charge or for another delta. Keeping all earlier orders would have changed the format.

**Test.** `test_lower_budget_keeps_the_spent_epsilon`.

## `--no-epsilon` removed a budget that the member had stated

**How it showed.** On a ledger of format version 1, `--epsilon 30` and a later `--no-epsilon` left the member without privacy.

**Cause.** `--epsilon` left the budget's source as "unknown".

**Fix.** It always records the member as the source.

**Test.** `test_epsilon_makes_a_budget_of_unknown_source_the_members_own`.

## A private trainer that was stopped in the last round left the run

**How it showed.** A run that needed the member never finished.

**Cause.** The last round spends the whole remainder before its submission, so its repetition had no budget.

**Fix.** The repeated round [reads no contract](bugs-privacy.md#the-last-round-of-a-private-run-left-no-budget-for-what-followed), which costs nothing.

**Test.** `test_private_trainer_that_dies_after_charging_the_last_round_finishes_the_run`.

## `run create` accepted an epsilon that every trainer refuses

**How it showed.** `privacy.epsilon=0.008` passed validation, although the accounting gives 0.008003 at the default delta even for infinite noise.

**Cause.** Only the trainer knew that bound.

**Fix.** The run's settings have the same bound, and the error states it.

**Test.** `TestEpsilonThatNoNoiseMeetsIsRefused`.
