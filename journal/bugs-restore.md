# Bugs in backups and restores

Most came from replaying the operator's later decisions onto an older backup. A restore [now fails closed](backup-and-restore.md), which deleted those rules.
Each entry describes the code of its time. Independent models found most of these bugs.

## A used file was excluded if its backup was first seen during an outage

**Found by** the developer of the fix for [outages](bugs-exclusions.md#one-scan-during-an-outage-excluded-the-originals-of-a-backup), as its limit.

**How it showed.** A used contract was backed up into an excluded directory, and the next scan ran while its share was unmounted. Every later scan left it out as a copy.

**Cause.** An original was recorded only by a scan that saw it beside its backup.

**Fix.** Each scan with exclusions and without an error stores a hash of the identity, size and modification time of each file that it selects. No trait makes that version a copy.
The walk that records a new pattern stores none, because it knows no other pattern.

**Cost.** 8 bytes per file version, up to 32 MB, in version 2 of `covered-files.sqlite`. With the other changes of that version, listing 15,000 files and their backup took
3.7 to 5.0 s of CPU instead of 3.5 to 4.0 s (three alternating runs on a shared machine).

**Limit.** An original that is new, edited or exported again since the last scan is still excluded. Of 400 seeded histories with frequent outages, exports and backups,
166 lost a contract instead of 195, and 31 stopped instead of 35. All but one of those had an outage. Sparing each file that is older than the covered one was rejected without an attempt:
it compares the clocks of two shares, and its error is a disclosure.

**Tests.** `test_original_is_read_if_its_backup_is_first_seen_during_an_outage` and the four tests after it, of which the first is expected to fail.

## An overdue backup reported success, and one without a quorum did not end in time

**How it showed.** A backup without its saved updates exited with 0, and only its log said so. With two of three coordinators paused during the wait, it was still running after two minutes.

**Cause.** The overdue round was only a warning. Each status request was bounded only by 60 attempts with growing timeouts.

**Fix.** The backup is still written, but exits with 5, and `--json`, `backup.json` and the restore give `unpublished_update_count`. `--wait` shortens the wait. Each status request has 30 s.

**Test.** `TestBackupWithoutItsSavedUpdatesIsReported`, `TestBackupEndsIfTheQuorumIsLostDuringItsWait`.

## One coordinator's failing disk failed a third of the backups

**How it showed.** One of three coordinators had a corrupt blob and could not write. `cluster backup` exited with 3 in 9 of 24 attempts, although the other two were healthy. `export` always succeeded.

**Cause.** The blobs come from a client of one replica, whose failures the main client did not see. Each new attempt therefore took the state from the same replica.

**Fix.** Those failures move the main client to the next replica.

**Test.** `TestBackupLeavesACoordinatorThatServesItsStateButNoBlob`.

## `member check` missed a lost privacy ledger

**Finder.** An independent model that tested the member's side.

**Symptom.** It printed only `ok` for a member that could not train.

**Cause.** `RunChecks` called neither `checkCompleteness` nor `checkExclusions`.

**Fix.** It reports them as the failures `privacy` and `restrictions`. The trainer's preflight only logs those, because its flags can repair them.
A reviewing model found that the first version failed after a restore although the newest patterns were back, and offered a `confirmed:` line. Only the member's key verifies them, so the check now uses it.

**Test.** `TestCheckReportsLostExclusions`, `TestCheckAcceptsTheNewestExclusionsAfterARestore`, and the ledger test in `rollback_test.go`.

## A damaged record prevented every reinvitation

**Found by** an independent model that checked [the fix of a revocation before the upgrade](bugs-restore.md#a-revocation-before-the-upgrade-ended-a-suspension).

**How it showed.** With one empty file in `member-changes/`, `member invite --reinvite` of an active member exited with 1, so its old key stayed valid.

**Cause.** That fix reads all records before each reinvitation.

**Fix.** The error counts only for a revoked or invited member, whose suspension could be in that file, and it names the remedy.

**Test.** `TestDamagedRecordDoesNotPreventTheReinvitationOfAnActiveMember`.

## A restore undid a revocation whose response was lost

**How it showed.** `member revoke` was committed but interrupted. `member list` showed it, and after a restore the member was active.

**Cause.** The record was written only after the response.

**Fix.** It is written before each attempt, confirmed after a success and deleted after a refusal. A restore repeats an unconfirmed revocation, suspension, weight or reinvitation.
It skips an unconfirmed reinstatement, which would end a restriction, and a first invitation or `run update`, which the cluster may have refused. It logs all of them.

**Cost.** One more fsync per command. A restore can apply a restriction that had never taken effect.

**Test.** `TestRestrictionWithoutAResponseOutlastsRestore`.

## A revocation after the result changed the restored result

**Found by** an independent model that checked the corrections of the restore, the held-out split and the PDF reader.

**How it showed.** A finished run was backed up before anyone had requested its result. After `export`, the revocation of voters and a restore, the result was another version, in one case a damaged one.

**Cause.** The [restore finalizes a result](bugs-restore.md#a-backup-between-the-last-version-and-its-evaluation-restored-a-damaged-result) after all member changes, and cannot tell which of them preceded the delivery.

**Fix.** As the finder proposed, a backup first makes a result final if the votes have decided on it. If that fails or takes over 2 s, the backup continues without it.

**Cost.** A revocation after such a backup no longer changes the result.

**Still open.** Undecided votes, and, as another independent model showed, a backup with full disks or during a rolling upgrade. Finalizing before the member changes and after them were both tried, and each is wrong for one order of events.
`TestRevocationAfterAnUndecidedResultDoesNotChangeItsRestore` is expected to fail.

**Test.** `TestRevocationAfterTheResultDoesNotChangeTheRestoredResult`.

## `member list` does not show the suspension of an invited member (open)

**How it showed.** After `member invite` and `member suspend`, the list shows only `invited` and the invitation's expiry.

**Cause.** The coordinator stores that suspension in `Member.EnrolsSuspended` and applies it when the member joins, but `round/status.go` does not copy it to `protocol.MemberStatus`.

**Not fixed; no change was attempted.** It needs a new field in the coordinator's status, and a note in `health/members.go`. The command cannot derive it from the status, because `--reason` is optional.

**Test.** `test_list_shows_the_suspension_of_an_invited_member`, expected to fail.

## A long run could take too long to restore

**How it showed.** Restoring 20,595 blobs took 550 s. A run has one manifest per version, and each staged blob expired after an hour. The other defects were found by reading.

**Cause.** Blobs were uploaded one at a time, each with an fsync and a lease of its own, and ending the leases took quadratic time. They were then offered to the peers one at a time,
which deleted them after 10 s and fetched them again, with a goroutine for each. A backup left the only replica that pinned its blobs at the first stall.

**Fix.** Sixteen concurrent uploads, whose pins expire together an hour after the last one. At most 16 offers per command, and 1,024 goroutines per batch of fetches.
A backup stays with its replica; if that is lost, it takes a new state from another and keeps the blobs that it has.
With 86,400 manifests of 750 bytes, and three coordinators on four cores of a busy machine, one restore took 75 s and one backup 46 s.

The other part of a backup does not grow with the run. With 400 members, 40M parameters and four rounds it had 796 MB; the restore took 3.6 s on the same kind of machine, and exported the same adapter.

**Test.** `TestStagedBlobsExpireOnlyAfterTheLastUpload`, and `TestLongHistoryIsRestoredAndBackedUp`, whose size `SPARSEMERGE_MANIFEST_COUNT` sets. It also kills replicas during backups; no test lets a payload expire meanwhile.

## One lost blob prevented every backup

**Found by** an independent model that checked the operator's commands, from a lead of the replication fixes.

**How it showed.** With one old manifest deleted on all three coordinators, `cluster wait` printed only "All nodes are healthy", and `cluster backup` exited with 3 after 7 s
and advised a repetition. Manifests are permanent, so no later backup could have succeeded.

**Cause.** A coordinator answered `unavailable` although every replica had said that it lacks the blob, and a restore needed every blob of the state.

**Fix.** That answer is `not_found`. The backup lists the blob in `lost_blobs`, copies all others and exits with 5, and the restore accepts exactly those omissions.
While a coordinator is unreachable, the blob is not known to be lost, and the backup still fails.

`cluster wait` warns of lost blobs. It does not fail, because that would block `cluster restart` and every replacement for as long as no copy exists.

**Test.** `TestBlobThatEveryCoordinatorHasLostPreventsNoBackup`.

## A lost or restored file lifted a restriction

**Found by** an independent model that tested the trainer. The limit of the count was [known](lost-exclusions.md).

**How it showed.** Withheld contracts were trained on in three cases. A start with any `--exclude` recreated a lost `exclusions.txt`. A pattern or
`--epsilon` that preceded the first task was forgotten with its file. After a restore of the directory, any pattern or `--epsilon` replaced the lost one.

**Cause.** A missing line counted as a deliberate deletion. The agent recorded restrictions only for a task, and the cluster's mark only counted them.

**Fix.** A pattern ends only with a line `lifted: PATTERN`. The scan and the agent each refuse a file that lacks one of their patterns. The agent
records restrictions every second, in any state of the run. The mark has an HMAC of their set under the member's key, so the cluster cannot test a guess.
It advances only from a mark that the cluster has, or an old copy could overtake the original's generation.

| Rejected | Why |
| --- | --- |
| A revision line in the file, to tell an edit from a restore | The trainer would rewrite a file that a user is editing. |
| One tag per pattern | The mark is sent in every round, and a firm can withdraw thousands of contracts. |
| A short unkeyed digest | It is evidence for a guess. |

**Cost.** Deleting a line no longer lifts it. A firm that has lost its key too, or passes new patterns before the lost ones, must confirm its patterns with a
line that the error gives. The mark of a member with restrictions grows by 85 bytes. A mark that release 0.4.0 or its cluster stored has only the count.

**Test.** `internal/member/exclusions_test.go`, `test_lost_line_is_refused_until_it_is_passed_again_or_lifted`.

## A restore undid revocations, suspensions and reinvitations

**Found by** the design of the restore, which left it unsolved, and an independent model that tested the operator's commands.

**How it showed.** After a backup, `member revoke`, `suspend`, `set-weight` or `--reinvite`, and a restore, the member was as in the backup, and a stolen key worked again.

**Cause.** The decisions were only in the replicated state, which the restore replaces.

**Fix.** Each confirmed command writes a file to `member-changes/` in the cluster directory. The restore command carries those that are newer than the backup,
and the state machine applies them in the same entry, so no revoked key is valid in between. A repeated invitation has no token, because the original may have been used.

**Cost.** A new stored format, version 1. A reinvited member needs another invitation. The cluster's [count of commands](bugs-restore.md#a-restore-undid-a-revocation-if-the-backups-clock-was-ahead) orders a record and a backup.
A member's own `rotate-key` never passes through the operator's machine, so it has [a record of its own](bugs-restore.md#a-restore-undid-a-members-own-key-rotation).

**Test.** `TestChangesToMembersOutlastRestore`.

## After a restore, honest members had refusals in the audit log

**How it showed.** The agents' pending uploads were logged as `refused`, `not_found`, against their members.

**Cause.** A restored run is hidden from members, and every conclusive refusal was logged.

**Fix.** A request for a restored run is refused before admission. After the restore of a run, an update for an unknown run,
which may have been created after the backup, is counted without a member.

**Test.** `TestEveryMemberRouteHidesARestoredRun`.

## A refused restore wrote records, and a later restore lost or invented revocations

**Found by** an independent model that checked the [derivation of records from the state](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log). No release has this bug.

**How it showed.** After the refused restore of an older backup, `cluster wait` took that backup's record for the record of a later revocation, so the restore of a newer backup made the member active.
After the refused restore of another cluster's backup, the next restore applied that cluster's restrictions to members with the same names.

**Cause.** The restore recorded the backup's restrictions before it sent the command, and no refusal removed the record.

**Fix.** The restrictions are recorded after the cluster has confirmed the restore. The record of the restore's count must precede the command, so a refusal removes it, as for any other command.

**Rejected.** Writing the restrictions first and removing them after a refusal: a command that is killed or gets no response would still leave them.

**Cost.** A restore that takes effect without a response records no restriction, so `cluster wait` [records them as current](bugs-restore.md#a-restriction-from-an-unrecorded-restore-outlasts-the-restore-of-a-newer-backup-open).

**Test.** `TestRefusedRestoreLeavesNoRecord`.

## A reinvitation repeated a suspension that had ended

**Found by** an independent model that checked [the fix of a revocation before the upgrade](bugs-restore.md#a-revocation-before-the-upgrade-ended-a-suspension).

**How it showed.** With coordinators of 0.4.0: `member suspend`, `member reinstate` of 0.4.0, `member revoke`, the upgrade, `--reinvite`. The member joined as suspended.

**Cause.** The reinvitation trusted the records, which lack a reinstatement by 0.4.0 or from another copy of the cluster directory.

**Fix.** The record of a revocation before the upgrade says whether the cluster listed the member as active.

**Test.** `TestReinvitationDoesNotRepeatASuspensionThatEndedWithoutARecord`.

## A reinvitation during a rolling upgrade ended a suspension

**How it showed.** With two of three coordinators upgraded, `member invite --reinvite` of a suspended member succeeded, and the member joined as active.
A later restore repeated both commands under the new rule, and suspended it again.

**Cause.** A log that replicas of 0.4.0 also apply must keep their rule, which ends the suspension. The command did not check for that.

**Fix.** Until the state counts commands, which it does from the upgrade on, the operator's command refuses a suspended invitee with `conflict`.
The check is in the command because a coordinator of 0.4.0 may get the request. Refusing every reinvitation was rejected: a stolen key must be replaceable during an upgrade.

**Cost.** One more request per reinvitation, and two before the upgrade. A suspended member's key can only be revoked meanwhile.

**Not covered.** A suspension that starts between the check and the command. A revocation before the upgrade must not be refused, and has [its own fix](bugs-restore.md#a-revocation-before-the-upgrade-ended-a-suspension).

**Test.** `TestSuspendedMemberIsNotReinvitedDuringAnUpgrade`.

## A reinvitation ended a suspension

**How it showed.** A suspended member was merged again after `member invite --reinvite` and `member join`.

**Cause.** One field held both the enrolment and the suspension.

**Fix.** An invited member keeps its suspension, which the operator can also start or end before the enrolment. A reinvitation does end a withdrawal,
which a thief may have sent; the firm's trainer withdraws again if its budget is spent.

**Test.** The scenario `reinvitation.txt`, and `TestAReinvitationEndsAWithdrawalByTheEarlierKey`.

## `cluster restore` accepted a cluster with other keys

**How it showed.** A backup without a run was restored into a new cluster, to which no member could connect.

**Cause.** The key was checked only through each run's first manifest.

**Fix.** `backup.json` names the cluster key and the authority, which are compared before anything is uploaded. Earlier releases ignore both fields,
so the format keeps its version. Their own backups have only the earlier check.

**Test.** `TestABackupWithoutARunIsRefusedByAClusterWithOtherKeys`.

## The reports of revoked members chose the result of a restored run

**Found by** an independent model that checked the restore, from a lead.

**How it showed.** Three of five members reported false damage, and were revoked after a backup. `export` gave version 4 before the restore, 3 after it, and 4 after an unrelated invitation.

**Cause.** A change to a member removes its open reports, but the restore's repetition of that change did not.

**Fix.** Each repeated change removes them.

**Test.** `TestRestoreRemovesTheVotesOfMembersThatWereRevokedSinceTheBackup`.

## A backup between the last version and its evaluation restored a damaged result

**How it showed.** All members reported damage in version 8 just after a backup, and the result was version 7. After the restore, `export` and `run continue` took version 8.

**Cause.** A restored run had no pending result, so the rule for an unconfirmed last version never applied to it.

**Fix.** The restore makes a pending result final, with the reports that the backup has.

**Failed attempt.** At first that preceded the repetition of the member changes since the backup. Another independent model showed that the votes of revoked members then selected a damaged version.

**Cost.** If the members confirmed the last version only after the backup, the restored result is the previous accepted one. `export` says so, and `--last` selects the other.

**Tests.** `TestRestoredRunDeliversNoVersionThatItsBackupHasNotConfirmed` and `TestRestoreFinalizesAResultAfterTheRevocationsSinceTheBackup`.

## A restore dropped the suspension of a member that was invited after the backup

**Found by** an independent model that checked the fix for changes to members across a restore.

**How it showed.** A firm joined after the backup and was suspended. The restore counted both changes as repeated. With the new invitation that the procedure requires, the firm was active.

**Cause.** The restore skipped every change to a member that the backup lacks.

**Fix.** A recorded invitation adds that member, without a valid invitation, so its later changes apply and `member list` shows it.

**Cost.** Its new invitation needs `--reinvite`.

**Test.** `TestChangesToMembersInvitedAfterBackupOutlastRestore`.

## A restore dropped updates that were saved before the backup

**How it showed.** With three saved updates in the open round, no restored version had them, and `member list` counted them as saved.

**Cause.** A restore drops the unpublished round.

**Fix.** `cluster backup` first waits for the publication of a round that has saved updates. A restore no longer counts the updates of the round that it drops,
which were saved after the backup command began.

**Rejected.** Publishing the round during the restore. The lost cluster may have signed another manifest for that version, and members who hold that version could
subtract the two and see the sum of fewer than `minimum_updates` updates.

**Cost.** A backup can wait for one round. If the round is two minutes overdue, the backup is written and [reported](bugs-restore.md#an-overdue-backup-reported-success-and-one-without-a-quorum-did-not-end-in-time), because a cluster that cannot publish needs it most.

**Test.** `TestBackupIncludesTheUpdatesSavedBeforeIt`, and `TestBackupWithoutItsSavedUpdatesIsReported` for the count.

**Independent check.** The finder's script now times out, and an independent model judged the script wrong, not the fix. Its round is one update short of the quorum, so
it closes only at the default deadline of 600 s, and the script allows the backup 120 s. With that limit lifted and nothing else changed, the backup took 600 s and the restored
version had all three updates; so it did with the run paused, and with each coordinator killed and restarted during the wait. The wait is a real cost: until it ends, no backup is written.

## After a restore with lost blobs, `status` had no warning

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** Only the restore itself warned. `cluster wait` called all nodes healthy, although `export` failed.

**Cause.** A replica tracks only the blobs that its log and its snapshot list, and the restore's entry cannot list a lost one. So the warning waited for the next periodic snapshot.

**Failed attempt.** The replica that served the restore took a snapshot at once. Another independent model showed that only this replica then kept a copy that the operator added.
An erased coordinator also did not recover while one of five was down, because it installs a snapshot without a blob only after every peer has answered.

**Fix.** With that model's patch, every replica pins and repairs the blobs of a restored state until its next snapshot lists them.

**Limit.** By reading, that wait for every peer applies again from that snapshot on, as with any lost blob.

**Rejected** without an attempt: counting the lost blobs only in `status`. The collector would delete a copy that the operator adds, because nothing would refer to it.

**Test.** `TestBlobThatEveryCoordinatorHasLostPreventsNoBackup` now also expects each coordinator's warning after the restore.

## A restore took a dangling link for an absence of records

**How it showed.** With `member-changes` a link to an unmounted volume, `cluster restore` succeeded, and a member that was revoked after the backup was active again.

**Cause.** The link's error is that of a missing directory, as in [`cluster init`](bugs-operator.md#a-failed-cluster-init-deleted-a-link-that-it-had-not-created).

**Fix.** Only a missing entry means that there are no records.

**Test.** `TestRestoreRefusesALinkToUnmountedRecords`.

## A restore lifted a pattern that had been added again

**Found by** an independent model that checked the [fix of lost restrictions](bugs-restore.md#a-lost-or-restored-file-lifted-a-restriction).

**How it showed.** A firm lifted a pattern, made a backup, and excluded the pattern again. After a restore of the member directory, the agent issued tasks without it.

**Cause.** The tag covered the set of named patterns, which is the same for `lifted: acme` with and without a later line `acme`.

**Fix.** Each further line for a pattern has its own digest in the tag.

**Limit.** If the firm changes the `lifted:` line back instead, the restored file is identical to one in which it has just lifted the pattern.

**Test.** `TestRestoredDirectoryDoesNotLiftAPatternThatWasAddedAgain`.

## A running agent did not repeat its mark after a restore of the cluster

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** The cluster was restored, and then a member's directory, before that member's next delta. Its lost exclusion went unnoticed, and it got tasks.

**Cause.** The agent kept the cluster's last answer to its mark forever, although later views showed an older mark.

**Fix.** A view that was requested after that answer supersedes it, because views are linearizable.

**Test.** `TestRunningAgentRepeatsAMarkThatTheClusterHasLost`.

## A restore undid a revocation that followed the restore of a backup of 0.4.0

**Found by** two independent models, which checked the [fix for repeated commands](bugs-restore.md#a-restore-repeated-commands-from-before-its-backup) and the operator's commands. No release has this bug.

**How it showed.** Backups were made before and after the upgrade. The first was restored, a member was revoked, and the second was restored. The member was active.

**Cause.** The first restore continued at count 2^20, because its backup had count 0 and no record had a number. The second backup's count had started at the clock, so it seemed to include the revocation.

**Fix.** A restore never lowers the count of the empty cluster, which also starts at the clock, and the operator records that count.

**Cost.** None. That clock has to be later than at the upgrade.

**Test.** `TestChangeAfterRestoringAnEarlierReleaseOutlastsTheNextRestore`.

## A restore lowered `minimum_updates`

**How it showed.** After a backup, `run update --set minimum_updates=...`, a restore and `run continue`, the new run had the backup's lower value.

**Cause.** Only changes to members were recorded outside the replicated state.

**Fix.** `run update` records its settings in `member-changes/`, and the restore gives each run its latest. A run that was created after the backup is still lost with its settings;
giving those to its predecessor would misstate that run's privacy. `run continue` prints the values that it uses.

**Test.** `TestRaisedMinimumOutlastsRestore`.

## A restore ignored the revocations that only the cluster directory had

**How it showed.** After a backup, an aggregator was removed and the operator's key revoked. All coordinators' machines were lost, and `cluster renew` created their directories again.
After the restore, the removed aggregator was in use, and the revoked key read the state. The documented remedy, `cluster revoke aggregator-2`, refused the name.

**Cause.** Only a coordinator's own `revocations.json` returned to the state. That of `operator/` applied only to the operator's connections.

**Fix.** `cluster restore` commits the cluster directory's revocations before it uploads the backup. `cluster renew` also writes them to the coordinators' directories.

**Test.** `TestRestoreRepeatsTheRevocationsThatOnlyTheOperatorHas`.
`TestRenewalWithDamagedRevocationsReplacesNoCertificate` covers a regression that a review found: `renew` read the revocations only after it had replaced the certificates.

## A restore repeated commands from before its backup

**Found by** an independent model that checked the numbered records of the operator's commands.

**How it showed.**

- Eight members were reinstated and then suspended during a rolling upgrade from 0.4.0. The restore of a backup from after the upgrade made three of them active.
- A cluster was erased after a trial, and used again with the same directory. The restore of a later backup revoked an active member, invalidated another's key and added a member of the trial.
- An invitation was retried after a lost response, and its member enrolled. The restore of the next backup invalidated that key. A model that tested the operator's commands found this one by reading.

**Cause.** The numbers of the records did not increase. During an upgrade, a command had number 1 on an upgraded coordinator and 0 on another, and a backup after it had count 0.
An erased cluster counted from 0 again, so the trial's records seemed to be later than the backup. A retry was recorded with the next number, but did not raise the count.

**Fix.** A command has no number while the state does not count, and every backup of a counting state includes it. The count starts at the coordinator's Unix time in microseconds.
That clock only has to be later than at the start of the erased cluster. A restore adds 2^20 instead of 2^32, which would have been 71 minutes of that clock. A retry [keeps its number](bugs-restore.md#a-restore-repeated-a-retried-command-after-a-later-one).

**Cost.** A command that itself raises the state's format needs a second attempt.

**Tests.** `TestRestoreOrdersTheCommandsOfARollingUpgrade`, `TestRestoreRepeatsNoCommandFromBeforeTheClusterWasErased`, `TestRetriedInvitationIsNotRepeatedOverALaterBackup`.

## A restore repeated a restriction that had ended or was automatic

**Found by** an independent model that checked the [recording of earlier restrictions](bugs-restore.md#restoring-a-backup-of-040-undid-the-revocations-and-suspensions-of-040), before the release.

**How it showed.** After the restore of an older backup of 0.4.0 and `cluster wait`, the restore of a newer one suspended a reinstated member and revoked a reinvited one.
And after `cluster wait` on coordinators of 0.1.0, a restore turned a suspension by screening into one without an end.

**Cause.** The record was derived from the status alone, which has no time of a restriction, and in 0.1.0 no origin.

**Fix.** The audit log gives both. A suspension by screening gets no record, and a restriction that came from a backup gets its original time.

**Cost.** `cluster wait` reads the audit log, for up to 30 s, if a restriction has no record. If that fails, it warns and records every such restriction as current.

That read [caused other faults, and was replaced](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log).

**Tests.** `TestRestoredSuspensionDoesNotOverrideANewerBackup` and `TestAutomaticSuspensionGetsNoRecord`.

## A restore did not finish over a link with recurring outages

**How it showed.** At 5 Mbit/s with an outage of 8 s in every 25 s, the restore of 15 MB had not ended after 200 s. Without outages it took 25 s.

**Cause.** Each upload began with a stall timeout of 2 s, so an outage ended it. Sixteen uploads shared the link, so each needed almost the whole transfer time.
After three failures of one blob, the client uploaded every blob again to the next replica. `run create` used the same code.

**Fix.** One command now remembers which blobs each replica has, and its longest stall timeout. After a failure, large blobs go one at a time.
The attempt limit starts again if a new upload has finished. A replica that refuses the command gets every blob again, because it may have lost them.
The case above takes 55 s, and 21 MB at 20 Mbit/s with outages of 15 s take 27 s. Without outages it takes 27 s. Each is one run on a busy machine.

**Cost.** After one failure, the rest of the command uploads large blobs serially. After several stalls, it waits up to a minute on a lost connection.

**Open.** The upload of one blob cannot resume, which would need a new route. If every outage resets the connection or lasts over a minute, a blob that
needs longer than the link stays up never arrives.

**Test.** `TestRestoreFinishesOverALinkWithRecurringOutages`, `TestBlobsAreUploadedAgainToAReplicaThatHasLostThem`, and `TestUploadOfOneBlobResumesAfterAConnectionReset`, which is expected to fail.

## A suspension that a revocation by 0.4.0 had ended returns after a restore (open)

**Found by** an independent model that checked the [derivation of records from the state](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log).

**How it showed.** On 0.4.0: suspend, back up, revoke. After the upgrade a reinvitation makes the member active, but after a restore it makes the member suspended.

**Cause.** A revocation before the upgrade [drops the suspension](bugs-restore.md#a-reinvitation-during-a-rolling-upgrade-ended-a-suspension). The restore repeats it under the rule of 0.5.0, which keeps the suspension.

**Failed attempt.** A reinstatement was added to each revocation that is derived from a state of an earlier format. That fixed this case, but lost a suspension in another:
the record of a revocation that [0.4.0 had restored](bugs-restore.md#a-restriction-from-an-unrecorded-restore-outlasts-the-restore-of-a-newer-backup-open) follows a newer backup, and ended that backup's suspension.
Keeping a suspension that the operator never ended is the smaller fault, so the attempt was discarded.

**Tests.** `TestSuspensionThatARevocationEndedDoesNotReturnAfterARestore` is expected to fail. `TestRestoredRevocationKeepsTheSuspensionOfANewerBackup` fails with the attempt.

## A restore made a used invitation valid again

**Found by** an independent model that checked the fix for changes to members across a restore.

**How it showed.** A firm was invited before the backup and joined after it. After the restore, another directory enrolled with the same invitation.

**Cause.** An enrolment never passes through the operator's machine, so no record repeats it.

**Fix.** A restore invalidates every invitation in the backup, and `status` names those members.

**Cost.** Invitations that were still unused must be issued again too.

**Test.** `TestUsedInvitationStaysInvalidAfterRestore`.

## A restore skipped a confirmed change, and counted it as repeated

**How it showed.** After the backup, a member's first invitation took effect without a response, or was made with 0.4.0. The member joined and was suspended.
The restore left it out without a warning, and with its new invitation it was active.

**Cause.** Only a confirmed record of the first invitation [added the member](bugs-restore.md#a-restore-dropped-the-suspension-of-a-member-that-was-invited-after-the-backup), and the state skipped every change that it refused.
For the same reason it skipped a suspension that followed a revocation, if the reinvitation between them had no record.

**Fix.** Any repeated change adds a member that the backup lacks. Its contract count comes from the records, including unconfirmed ones, or is 1 with a warning.
A suspension or reinstatement of a revoked member applies to its next invitation.

**Rejected.** Repeating an unconfirmed first invitation: the cluster may have refused it, and it would then invalidate the key of an existing member.
Refusing the restore: the operator could not recover the cluster.

**Cost.** An unconfirmed command with a mistyped name adds a member without a key or a valid invitation. The restore logs that command.

**Tests.** `TestRestrictionOutlastsRestoreWithoutAConfirmedInvitation`, `TestSuspensionAfterAnUnrecordedReinvitationOutlastsRestore`.

## A restore undid a revocation if the backup's clock was ahead

**How it showed.** With the backup's machine ten minutes ahead, the restore skipped every change of the next ten minutes.

**Cause.** Records were ordered against the backup and each other by the operators' wall clocks.

**Fix.** Each attempt of a command can take effect only as one number in the cluster's count of commands. The record has that number, and the restore compares it with the backup's count.
A restore continues 2^20 above every known number, and records that too, so no later command reuses a number that another backup has counted. Only the records for coordinators before 0.5.0 still use the clock.

**Rejected.** Repeating every record within the clocks' tolerance: it would invalidate the keys of all members that were invited shortly before the backup.

**Test.** `TestRestoreOrdersChangesWithoutClocks`, `TestChangeAfterARestoreOutlastsTheRestoreOfALaterBackup`.

## A restore undid a member's own key rotation

**How it showed.** After a backup, `member rotate-key` and a restore, the replaced key was valid and the member was locked out.

**Cause.** A rotation passes neither through the operator's machine nor into an earlier backup.

**Fix.** Each coordinator keeps every member's latest rotation in `member-keys.json` beside its credentials: the one that answers before its response, the others within a second.
`cluster restore` reads all of them, and the state machine applies the latest in the restore's own entry, before the recorded reinvitations.
The member also keeps its replaced keys. If the cluster refuses its key, the agent and `rotate-key` repeat the rotation from the one that the cluster accepts.

**Failed attempt.** Ordering records by time alone brought back a key of an earlier enrolment, once a first restore had erased that member. A record now names its invitation's digest.

**What cannot be fixed.** If no coordinator's directory survives, the backup and the cluster directory are the same whether or not the member has rotated. Until that member connects,
the cluster must accept the backup's key or refuse every member's. Refusing would take a new invitation for each of 400 firms after each restore, so it was rejected.

**Cost.** A stored format (version 1), a route, and `Member.rotated_at`. A restore needs every coordinator. A stolen member directory includes its replaced keys, which work only in that interval.

**Test.** `TestRotatedKeyStaysInvalidAfterRestore`, `TestRotationOfAnEarlierEnrolmentIsNotRestored`, `TestRestoreNeedsTheKeyRecordsOfEveryCoordinator`, and `TestMemberRepeatsItsKeyRotationAfterTheLossOfEveryMachine`, which expects the failure for that interval.

## Restoring a backup of 0.4.0 undid the revocations and suspensions of 0.4.0

**How it showed.** A member was revoked with 0.4.0 after a backup. After the upgrade and the restore of that backup, it was active, without a warning.

**Cause.** A restore repeats the records of the commands, and 0.4.0 wrote none.

**Fix.** `cluster wait` and `cluster restart`, which the upgrade needs, record each revocation and each suspension by the operator that has no record.
That record has [the count of the state that it is derived from](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log), so every later command follows it.

**Limit.** The [other changes](bugs-restore.md#restoring-a-backup-of-040-undoes-the-key-rotations-before-the-upgrade) stay unrecorded. A reinvitation that followed a revocation, both with 0.4.0, is one of them.

**Test.** `TestRestoreOrdersTheCommandsOfARollingUpgrade`.

**Check of the changed test.** An independent model that did not write the change found it stricter. The expected failure for the revoked member became an assertion
after both restores, a suspended member was added, and no other assertion or limit changed. The same model found [two faults of the fix](bugs-restore.md#a-restore-repeated-a-restriction-that-had-ended-or-was-automatic).

## Restoring a backup of 0.4.0 undoes the key rotations before the upgrade

**Found by** an independent model that tested the operator's commands, by reading. It is open.

**How it shows.** A member rotates its key after a backup, but before every coordinator has 0.5.0. After the restore of that backup, the replaced key is valid again.
An agent repeats the rotation only if `rotate-key` of 0.5.0 made it.

Another such model showed the same for the operator's commands of 0.4.0, which write no record. That is [fixed for revocations and suspensions](bugs-restore.md#restoring-a-backup-of-040-undid-the-revocations-and-suspensions-of-040).

**Cause.** A state of an earlier format has no time of a rotation, so `member-keys.json` gets no record.

**Rejected, without an implementation.** Recording every member's key at the upgrade: such a record has no time. After the restore of an older backup it would hold the replaced key,
and would then override the valid key in a newer backup of 0.4.0.

**Test.** The last check of `TestRestoreOrdersTheCommandsOfARollingUpgrade` is expected to fail.

## Members got the result of a restored run

**How it showed.** After `cluster restore`, an agent was told the backup's older version, and its trainer exited at `run continue`.

**Cause.** Only the download routes hid a restored run.

**Fix.** The authorization of every member request does.

**Test.** `TestEveryMemberRouteHidesARestoredRun`.

## A restore repeated a retried command after a later one

**How it showed.** The response to `member reinstate` was lost, and `member suspend` succeeded before the retry. The member was suspended before a restore and active after it.
A raised `minimum_updates` was lost in the same way.

**Cause.** Each attempt read the count of commands again. The retry changed nothing, because of its idempotency key, but the operator's record had its number.

**Earlier attempt.** Counting such a retry kept it out of later backups' replays, but left it after the other command. That rule is deleted.

**Fix.** A retry keeps its count until the cluster refuses it with `outdated_count`. The cluster checks the idempotency key first, so that refusal proves that no
attempt took effect, and the recorded number is the command's own.

**Cost.** A command that another one overtakes between two attempts needs one more attempt.

**Test.** `TestRestoreKeepsACommandThatPrecededTheRetryOfAnEarlierOne`.

## A restore repeated a command whose retry followed the upgrade

**Found by** an independent model that checked the [fix for retried commands](bugs-restore.md#a-restore-repeated-a-retried-command-after-a-later-one). No release has this bug.

**How it showed.** The response to `member reinstate` was lost during a rolling upgrade. The upgrade completed, and `member suspend` succeeded before the retry.
The restore of a later backup made the member active. With `member invite --reinvite`, it invalidated the key of a member that had joined before the backup.

**Cause.** A retry kept its count unless that was 0, as it is until the upgrade. It changed nothing, but its record got a number that no backup had counted.

**Fix.** A retry keeps count 0 too, also after an attempt at a coordinator of an earlier release, which ignores the parameter.

**Still open.** Two commands before the upgrade have no numbers, so a restore of a backup from before both orders them by the time of their responses. That is wrong if
the first took effect before the second and was retried after it. The time of the first attempt would be wrong if that attempt was lost, and would lose a revocation
that took effect after the backup. The operator sees the same in both cases, because 0.4.0 answers a repetition like a first execution.

**Tests.** `TestRestoreKeepsACommandThatPrecededARetryAcrossTheUpgrade`, and the expected failure `TestRestoreOrdersOverlappingCommandsBeforeTheUpgrade`.

**Second reading.** An independent model found `TestChangeAfterRestoringAnEarlierReleaseOutlastsTheNextRestore` and `TestRestoreKeepsACommandThatPrecededTheRetryOfAnEarlierOne` as strict as before, because their steps only moved into functions.

## A revocation before the upgrade ended a suspension

**Found by** an independent model that tested the operator's commands, together with [the same fault of a reinvitation](bugs-restore.md#a-reinvitation-during-a-rolling-upgrade-ended-a-suspension).

**How it showed.** With coordinators of 0.4.0: `member suspend`, `member revoke`, the upgrade, `--reinvite`. The member joined as active.

**Cause.** A log that replicas of 0.4.0 also apply must keep their rule, in which the state `revoked` overwrites `suspended`.

**Fix.** The records in the cluster directory have the suspension, and `member revoke` adds a missing one before the upgrade. A reinvitation repeats it before it prints the
invitation, so the member cannot enrol in between. Until the upgrade, that reinvitation is refused like that of any suspended member.

**Cost.** One more request before each revocation, and up to four before the upgrade. They delay it by at most 5 s, and their failure does not prevent it.

**Limit.** The command of 0.4.0 records nothing, and ending the suspension was that release's behavior. `TestSuspensionOutlastsARevocationByThePreviousRelease` is expected to fail.

**Tests.** `TestSuspensionOutlastsARevocationBeforeTheUpgrade`, which was expected to fail, and `TestUnrecordedSuspensionOutlastsARevocationBeforeTheUpgrade`.

## A revocation and a reinvitation ended a suspension

**How it showed.** After `suspend`, `revoke` and `--reinvite` the member was active, but suspended if it had also been reinvited before the revocation.

**Cause.** The state `revoked` overwrote `suspended`, but not the flag that holds an invited member's suspension.

**Fix.** A revocation keeps the operator's suspension in that flag. It drops one by screening, whose end it erases.

**Test.** `TestSuspensionOutlastsRevocationAndReinvitation`.

## A restore made a replaced coordinator valid again, and the operator's commands obeyed revoked coordinators

**Found by** two independent models that tested the operator's commands.

**Symptom.** After a backup, a replacement and a restore, the old certificate was accepted and no command could revoke it. Separately, a server with a revoked
certificate received a third of the operator's commands, which then reported changes that never happened.

**Cause.** The revocation of a replaced coordinator was only in the replicated state. The operator's own directory had no revocations at all.

**Fix.** `cluster wait` stores the committed revocations in the cluster directory, and every command loads them. The leader commits whatever its
`revocations.json` has and the state lacks, which also covers removed aggregators. `cluster revoke` accepts a coordinator that has left the cluster.

**Cost.** One more request in `cluster wait`. Changes to members have [their own record](bugs-restore.md#a-restore-undid-revocations-suspensions-and-reinvitations).

**Tests.** `TestRevocationOfReplacedCoordinatorOutlastsRestore`.

## A second restriction did not cancel a pending loss

**Found by** an independent model that checked the [fix for dropped losses](bugs-result.md#an-outage-of-over-two-minutes-dropped-the-last-losses-and-the-wrong-version-became-final).

**How it showed.** A member added a pattern after the run had finished. During an outage its trainer reported a held-out loss, and the member then set its first budget or added another pattern.
The operator still got the loss. 3 of 3 runs, with a trainer that starts no hold.

**Cause.** A transfer was canceled only when the outbox became withheld. A finished task applies no discard, so the outbox stayed withheld, and no later restriction counted.
The agent also checked the member's privacy before it began to watch for changes.

**Fix.** The agent compares the restrictions with those at the start of the transfer: the number of additions, the time of the discard request, whether privacy is required, and whether exclusions are lost.
Any difference cancels. The checks of a loss follow that first reading.

**Cost.** One more read of the privacy ledger every 50 ms during a transfer.

**Test.** `TestOnlyANewRestrictionCancelsALossWhileADiscardIsDue`.

## A restriction from an unrecorded restore outlasts the restore of a newer backup (open)

**Found by** an independent model that checked the [derivation of records from the state](bugs-operator.md#cluster-wait-gave-outdated-results-and-wrong-records-while-it-read-the-audit-log).

**How it showed.** An older backup was restored by 0.4.0, or from an outdated copy of the cluster directory whose records were merged afterwards.
After `cluster wait`, the restore of a newer backup revoked and suspended members that are active in it.

**Cause.** `cluster wait` gives a restriction without a record the current count and time, so it follows every backup.

**Why it is open.** The state's members do not show whether a restriction came from a backup or from a later command without a record, which must outlast a restore.
The [earlier fix](bugs-restore.md#a-restore-repeated-a-restriction-that-had-ended-or-was-automatic) read the origin from the audit log, and caused worse faults. Any guess would lose revocations, so the restriction is kept. No new attempt was made.

**Tests.** `TestSuspensionRestoredByThePreviousReleaseDoesNotOverrideANewerBackup` and `TestSuspensionRestoredWithoutTheLatestRecordsDoesNotOverrideANewerBackup` are expected to fail.
