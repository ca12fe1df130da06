# Bugs in the operator's commands

Most concern repeated or concurrent commands, and misleading output.
Each entry describes the code of its time. Independent models found most of these bugs.

## Two commands overwrote each other's change of cluster.toml

**How it showed.** `replace-coordinator` beside `add-aggregator`, or two `add-aggregator`, both succeeded, but the file kept one change. Later commands did not know the other node.

**Cause.** Each command read, changed and wrote the file without a lock, two of them across a request to the cluster.

**Fix.** The three commands that write the file hold a lock from the read to the write. A second command is refused before it changes anything.

**Test.** `TestConcurrentChangeOfTheClusterFileIsRefused`.

## Concurrent commands failed on a healthy cluster

**Found by** an independent model that checked the [limit on retries](bugs-certificates.md#a-retry-applied-an-operators-command-again-after-256-later-commands).

**How it showed.** A script invited 400 firms with one `member invite` each. With 64 concurrent commands, 7 exited with 3 and an unknown outcome; with 400, 127 did.
None failed with 16, or before the limit existed.

**Cause.** The client compared each count with its first one. A command that lost the race for the next number several times reached the limit,
although each `outdated_count` had proved that no attempt so far had taken effect.

**Fix.** The client compares each count with its previous one. Attempts with earlier counts had no effect and can no longer have one.
In three runs with 64, 400 and 400 concurrent commands, none reached the limit. One reached its `--timeout` of 30 s on the loaded machine.

**Test.** `TestACommandSucceedsAfterManyConcurrentOnesOutdatedItsAttempts`.

## Invisible characters of a CSV file became part of a name

**How it showed.** A zero-width space, or a byte order mark in the middle of the file, stayed in the name.

**Cause.** Neither counts as white space.

**Failed attempt.** Both were deleted from the cells. Another independent model then reused a file whose members 86a0f95 had invited:
`--reinvite` did not find the member, and without that flag, the firm became a second member. The change is undone.

The finder also noted that an unquoted `A,120,000` under `name,contracts,note` gives 120 contracts. That is a valid row with three cells, so it stays.

**Fix.** [A later one](bug-invisible-characters-in-names.md) compares the name with the stored ones.

## `member invite --csv` omitted firms, and garbled names

**How it showed.** In a sheet that was sorted together with its header, only the firms below the header were invited. One stray byte in a UTF-8 file garbled every accented name.

**Cause.** Every row above the header counted as a title, and any invalid byte selected Windows-1252 for the whole file.

**Fix.** Both files are refused, with the line: a title row that has a name and a count, and invalid bytes beside non-ASCII UTF-8.

**Cost.** A title such as `Firms,2027` must be deleted.

**Test.** `TestAmbiguousInviteesAreRefused`.

## A failed `cluster init` could not be repeated

**How it showed.** After a full disk, `init` advised `renew`, and `renew` advised `init`.

**Cause.** The keys were written, but the cluster file was not.

**Fix.** A failed command deletes the keys that it has created. A killed one does not.

**Test.** `TestFailedInitializationCanBeRepeated`.

## A failed `cluster init` deleted a link that it had not created

**Found by** an independent model that checked the last fixes.

**How it showed.** With `authority/` offline and `operator` a link to an unmounted volume, the command failed and deleted the link. Its repetition then replaced the certificates in the cluster directory.

**Cause.** The check for an existing cluster followed the link, so the [cleanup](bugs-operator.md#a-failed-cluster-init-could-not-be-repeated) took it for its own directory.

**Fix.** A link counts as an existing cluster.

**Test.** `TestInitializationKeepsALinkToAnUnmountedOperatorDirectory`.

## A delayed command undid a later, confirmed one

**How it showed.** A `member reinstate` that had timed out arrived after a confirmed `member suspend`, and the member was active.

**Cause.** A command had an idempotency key, but no precondition.

**Fix.** The state counts the operator's commands. Each attempt reads that count and takes effect only at it, so a client that is still running
retries, and the bytes of one that has ended change nothing. Timestamps were rejected, because they would depend on the clocks of the operator's
machines.

**Cost.** One more request for each command.

**Test.** `TestADelayedCommandDoesNotUndoALaterOne`.

## A delayed `run update` undid a later one that changed nothing

**Found by** an independent model that checked the ordering of the operator's commands.

**How it showed.** An update to `screening=false` was delayed. `run update --set screening=true` was confirmed, the first request then arrived, and screening was off.

**Cause.** Only a command with an effect raised the [count of commands](bugs-operator.md#a-delayed-command-undid-a-later-confirmed-one), and restating the present settings has none.
That is exactly what an operator does to cancel an update that has timed out.

**Fix.** Every numbered command that succeeds raises the count.

**Cost.** One log entry for a command that changes nothing else.

**Test.** `TestADelayedUpdateDoesNotUndoALaterOneThatChangedNothing`.

## `member revoke` with a name that is not UTF-8 took effect and exited with 4

**How it showed.** With a name in Latin-1, `member revoke` revoked the member and then reported that no member has that name.

**Cause.** JSON encodes each invalid byte as U+FFFD. The cluster stored and matched that name, and the command searched the status for the original bytes.
Names that differ only in such a byte also selected the same member, so the same replacement in the command would not have been a fix.

**Fix.** `member invite`, `revoke`, `suspend`, `reinstate` and `set-weight` refuse such a name with exit code 2 before they send anything.
A member that is already stored with U+FFFD is selected by the name that `member list` prints.

**Test.** `test_name_that_is_not_utf8_changes_no_member`.

## `status`, the status page and `audit` misled the operator

**Found by** a review of the status page in a browser, and an independent model that tested the operator's commands.

**How it showed.** A member whose updates were refused was called too slow. The loss tile did not say that few members had reported. After a quorum returned, the page briefly said that
too few members train. A coordinator with a revoked certificate was to be restarted or replaced. `audit --event` with a misspelled event printed nothing.

**Cause.** An expired reservation, an empty list of contacts and a failed probe each had only one explanation, and the event was not validated.

**Fix.** Refusals since the last saved update explain expired reservations. A member counts as training until the leader has recorded its absence, which takes 3 s.
The tile qualifies both losses, the warning names `identity.pem`, and an unknown event is a usage error.

**Test.** `TestRefusedMemberIsNotReportedAsLate`, `TestReconnectingMemberIsNotReportedAsIdle`, `TestLossTileQualifiesTheLossOfFewMembers`,
`TestStatusNamesTheRemedyForARevokedCertificate`, `TestAuditRefusesAnUnknownEvent`.

## After a refused `run continue`, the next one reported success and did nothing

**Found by** an independent model that checked the fix for a repeated `run continue`. No release has the bug.

**How it showed.** `run continue --run FIRST` was refused while the second run was active. The next `run continue` reported the second run as created, and neither stopped nor continued it.
The refusal also advised the command that had just been refused.

**Cause.** The record of an unconfirmed continuation was written before any check. A repeat with `--run`, which the error advises, did not read it.

**Fix.** A newer active run is refused before the record is written. A repeat that names the continued run reports its unconfirmed successor.

**Test.** `TestRefusedContinueDoesNotAffectTheNextCommand`, `TestRepeatedContinueWithRunFlagReportsTheCreatedRun`.

## A refused `run continue` had already stopped the run

**How it showed.** During a rolling upgrade the command was refused, and the run could not be resumed.

**Cause.** It stopped the run before it knew that a new one could be created.

**Fix.** It first sends an update without a change, which needs the same state format. Sending it to one coordinator failed, because one of the
earlier release accepts it, so it goes to each. A later error names the stopped run.

**Test.** `TestRefusedContinuationDoesNotStopTheRun`.

## A repeated `member join` or `rotate-key` could destroy the only valid key

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** A command was interrupted, and repeated before its request was committed. The member was then locked out until a reinvitation.

**Cause.** Since [an earlier fix](bugs-certificates.md#a-rotation-could-install-a-key-that-had-leaked), a repetition overwrote a pending key that the cluster did not yet accept.

**Fix.** Earlier pending keys are kept until a command completes, and it adopts the one that the cluster accepts. None is offered for enrolment again.

**Cost.** Each refused command leaves one key file, which later attempts probe. After 30 refusals and with a paused coordinator, `join` took 12.5 s instead of 2.2 s.

**Test.** `TestRotationCompletesIfAnEarlierAttemptTakesEffectAfterALaterOne`.

## A repeated `run continue` created a second run once the first had ended

**How it showed.** The command lost its response, its run finished, and the repetition with `--run` started another run from the old result.

**Cause.** The conditions for continuing the new run itself also applied when the command named the previous one.

**Fix.** A command that names the previous run always reports the unconfirmed one.

**Test.** `TestRepeatedContinueReportsTheCreatedRunAfterItsEnd`.

## A repeated `run continue` stopped the run that it had created

**How it showed.** After exit code 3, a repeat selected the newest run, which the first attempt had created, stopped it and started a third.

**Cause.** The command names its run only as the newest.

**Fix.** The cluster directory records the continued run until the command has reported its successor. A repeat with the same name and settings reports that successor if it is still active.

**Cost.** A new stored format, version 1.

**Test.** `TestRepeatedContinueStartsNoFurtherRun`, which writes the record instead of losing a response.

## Repeating `replace-coordinator` cancelled its learner

**Cause.** The command reused the learner's id only if `cluster.toml` did not list it yet. A repetition after a success issued another id, which retired a node that was already installed.

**Fix.** The same voter and address keep the id. Naming the learner itself still issues a new one.

**Test.** `TestRepeatedReplacementKeepsItsLearner` fails without the fix.

## `run create` printed nothing while it waited

**Found by** an independent model that tested the [new result rule](result-votes.md), from the code.

**How it showed.** The command could be silent for `deadline_seconds`, and an interruption restarted the wait.

**Cause.** The wait for the previous run's result was inside the request that creates the run.

**Fix.** The command first requests that result, as `export` does, and logs the wait. The cluster still enforces it.

**Test.** `TestRunCreateLogsItsWaitForThePreviousResult`.

## `run continue` did nothing, long after an interrupted one

**How it showed.** For a run that had paused itself, it reported the earlier command's run and exited with 0.

**Cause.** The record of the interrupted command never expired.

**Fix.** It does not apply to a run that is paused or has a loss regression, and `run update`, `pause`, `resume` and `stop` delete it.

**Test.** `TestUnconfirmedContinuationDoesNotAnswerALaterCommand`.

## `status` advised replacing a healthy coordinator

**How it showed.** With the link between two followers blocked, `status` said that one of them "does not answer", and advised a restart or a replacement.

**Cause.** The report had only the view of the first coordinator that answered.

**Fix.** The operator's machine probes each replica that this view lists as unreachable. If it answers, the warning names the link and advises against stopping a coordinator.

**Cost.** A hung coordinator delays a report by one more second.

**Unchanged.** If the leader answers first, `status` shows no warning, as in 13 of 20 calls. `cluster wait` checks every link. Waiting for every view would delay `status` whenever a replica is down or recovering.

**Test.** `TestStatusDistinguishesABlockedLinkFromALostCoordinator`.

## `status` reported no quorum while the only coordinator was being replaced

**How it showed.** Rounds continued, but `status` exited with 3.

**Cause.** It ignored `previous_address`.

**Fix.** It asks that address too, as the other commands do.

**Test.** `TestIdleMemberLearnsTheReplacementOfTheOnlyCoordinator`.

## A coordinator's directory of another user stopped every operator command

**Found by** an independent model that reviewed the fix for [revocations across a restore](bugs-restore.md#a-restore-made-a-replaced-coordinator-valid-again-and-the-operators-commands-obeyed-revoked-coordinators). No release has the bug.

**Symptom.** With `cluster/coordinator-1` owned by the service's user, `status` and `cluster wait` failed with `permission denied`. They worked in 0.4.0.

**Cause.** Every command now reads `revocations.json` from the coordinators' directories, where 0.4.0 stored it.

**Fix.** A directory that the user may not read is skipped. The operator's own file is still required to be readable, and `cluster wait` fills it.

**Cost.** `cluster wait` warns that it cannot update such a directory.

**Test.** `TestOpenDirectoryToleratesCoordinatorDirectoryOfAnotherUser`.

## A command that was never sent "may or may not have taken effect"

**How it showed.** Without a quorum, `member revoke` exited with 3 and that message. The manual said that a restore repeats a command without a response, but the member was active after it.

**Cause.** A command is sent and recorded only once the cluster has answered with its count of commands, which needs a quorum.

**Fix.** Such a command says that it was not sent and must be repeated. The manual distinguishes the two cases.

**Rejected.** Recording it. Without a count it has no order among the backups, and it would take effect at a restore months later although the cluster had never applied it.

**Test.** `TestMemberCommandWithoutAQuorumSaysThatARestoreDoesNotRepeatIt`.

## `cluster wait` gave outdated results and wrong records while it read the audit log

**Found by** an independent model that checked the [fix for ended restrictions](bugs-restore.md#a-restore-repeated-a-restriction-that-had-ended-or-was-automatic). No release has this bug.

**How it showed.** With a lost archive, the read took 30 s.

- A coordinator that died meanwhile counted as healthy, and `cluster restart` restarted a second one.
- A `member reinstate` meanwhile was ordered before the record of the suspension, so a restore suspended the member again.
- After that timeout, or after Ctrl-C, the command recorded every restriction as the operator's and as current, permanently, and exited with 0.

Also, the restore of a backup of 0.5.0 ignored the record of a revocation that a command of 0.4.0 had made after it.

**Cause.** The health check preceded the read. The record combined a status, a log and a clock from three different times, had no number, and had a fallback for every error.

**Fix.** The read of the audit log is deleted, with its timeout and its fallback.

- A record is derived from one copy of the state, and has that copy's count of commands and the time before its request. A record that a later command has ended no longer counts as present.
- A restore derives the same record from its backup, so `cluster wait` finds no restored restriction without a record.
- A suspension by the screening of 0.1.0 is recognized by its reason, as in the coordinators' upgrade.
- The deciding health check comes last. An unreachable cluster is retried until the timeout, also while the revocations of nodes are read, which had the same fault.

**Rejected.** A timeout for each page of the log: a lost archive and an outage both answer `unavailable`, so either a fallback or a blocked restart would remain.

**Cost.** One more round of probes in each wait. A wait that finds a restriction without a record downloads the state, which pins its blobs as a backup does.
A restriction that returned through a restore by an earlier release, or from another copy of the cluster directory, counts as current, so it [outlasts the restore of a newer backup](bugs-restore.md#a-restriction-from-an-unrecorded-restore-outlasts-the-restore-of-a-newer-backup-open) that had ended it.

**Tests.** `TestWaitChecksTheNodesAfterUpdatingTheClusterDirectory`, `TestInterruptedWaitFailsAndRecordsNoRestriction`, `TestRecordOfAWaitPrecedesACommandDuringThatWait`,
`TestUnrecordedRestrictionsOutlastTheRestoreOfACountingBackup`. `TestAutomaticSuspensionGetsNoRecord` replaces the unit test of the deleted reader.
An independent model found its first version weaker. Another found the extended one as strict as the deleted test; it caught 3 of 3 mutations.

The first of them also confirmed that the finder's `restart` scenario now fails wrongly, because the command ends before its fault, and showed the fix with a blocked read instead.

## `cluster wait` passed although two followers could not reach each other

**How it showed.** With three coordinators and that link blocked, `cluster wait` exited with 0. Stopping the leader then cost the quorum. Nothing was lost.

**Cause.** The command checked the links from the operator to each replica, and from each replica to the leader.

**Fix.** It requests the status from every replica, which asks each of its peers, and names the link that fails.

**Cost.** One more request per replica and check. `cluster restart` now stops at such a link too. `status` still shows the links of one replica.

**Test.** `TestWaitFailsWhileTwoFollowersCannotReachEachOther`.

## `run continue --objective chat` stopped a run whose model has no chat template

**Cause.** Only `save_initial_adapter` sees the tokenizer, and the command never asks it.

**Fix.** `sparsemerge.json` records `has_chat_template`, and the command checks it before it stops the run. The key is inside `base_model_config`, because trainers of 0.5.0 refuse an unknown field
but ignore an unknown key there. Inferring the template from stored conversations would have refused `--no-rehearsal` and reasoning models. Adapters of 0.5.0 lack the key, and are not checked.

**Test.** `test_continuation_with_conversations_needs_a_chat_template`.

## A trainer with a mistyped `--run` waited for good

**Fix.** `member check` fails if coordinators answer and none knows the experiment for this member, and the trainer asks before it creates the experiment's directory.

**Cost.** A trainer can no longer start before its experiment exists. During an outage it still creates the directory and waits.

**Test.** `test_trainer_refuses_an_unknown_experiment_and_creates_no_directory`.
