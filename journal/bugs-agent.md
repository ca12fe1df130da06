# Bugs in the member agent

Most concern the residual and the outbox across crashes, and stop signals.
Each entry describes the code of its time. Independent models found most of these bugs.

## After Ctrl-Z, the agent uploaded training on contracts that had been removed since

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** An outbox waited for the network. The trainer was paused with Ctrl-Z, contracts were removed, and 15 s later the network returned. The update was saved.

**Cause.** A [fix for Ctrl-C](bugs-agent.md#after-ctrl-c-the-result-waited-for-the-member-until-the-deadline) had given the agent its own session. The paused trainer kept the lock that tells the agent that the contracts are monitored.

**Fix.** That change is undone, so Ctrl-Z pauses both.

A trainer that is paused alone has [its own fix](bugs-exclusions.md#a-trainer-that-was-paused-alone-let-its-agent-send-training-on-removed-contracts).

**Test.** `test_agent_is_in_the_process_group_of_the_trainer_and_exits_with_it` replaces the test of the undone change, as the finder proposed.
Another independent model found it, together with `TestSignalsDoNotInterruptTheStopOfASupervisedAgent`, at least as strict. `TestClosedOutputPipeDoesNotKillASupervisedAgent` covers SIGPIPE.

## `member evidence` and `member check` changed what the cluster knew of a member

**How it showed.** `member evidence` started the clock of round 1, and six empty rounds followed. `member check` removed the agent's report of a slow link, and called a state without residual files ok.

**Cause.** The first sent no readiness, which counts as ready. The second repeated the agent's readiness but not its required link, and read only `state.db`.

**Fix.** Both get their view through one function that repeats the running agent's report, or reports an idle member. The check also replays the residual.

**Cost.** The check reads the residual into memory.

**Test.** `TestEvidenceDoesNotStartTheClockOfTheFirstRound`, `TestCheckKeepsTheReportOfASlowLink`, `TestCheckReportsAMissingResidual`.

## A corrupt residual with an update in flight was declared lost twice

**How it showed.** The second declaration would discard a new, intact delta.

**Cause.** The first dropped the outbox. When the cluster saved it, the directory looked like an old copy.

**Fix.** The agent answers 503 until the outbox is resolved, which needs no residual, and only then declares the loss.

**Test.** `TestCorruptResidualWithAnUpdateInFlightIsOneLoss`.

## A flipped bit in `state.db` changed the residual

**How it showed.** With one changed digit of the last update's level value, the agent started and subtracted other values from the residual.

**Cause.** bbolt has checksums only for its meta pages.

**Fix.** The state's JSON begins with a CRC-32 of its other members, and a mismatch is reported as a damaged file. The checksum is inside the JSON, so a
release that does not know it drops it with its next commit. Ledger records have none.

**Test.** `TestFlippedBitNeverChangesTheState`.

## Tasks named files that had been deleted

**How it showed.** After the recomputable files were deleted under a running agent, every task named a map and a version that did not exist. By reading, an empty round also carried a damaged version file on as verified.

**Cause.** The agent trusted its verification for the life of the process.

**Fix.** A task requires its files. A missing map is downloaded, a missing start point is written, and a missing version is written from memory or downloaded.
A version that is read from disk to be advanced is always hashed.

**Cost.** With a trainer that reads files, one more hash of the version per round.

**Test.** `TestDeletedFilesAreRebuiltBeforeTheNextTask`, `TestVersionFileIsVerifiedWheneverItIsRead`.

## The last request of a stopped trainer discarded the residual

**Found by** an independent model that checked the [hold for unmonitored contracts](bugs-exclusions.md#a-separately-run-agent-sent-withdrawn-training-after-the-trainer-had-stopped). No release has this bug.

**How it showed.** A separately run agent was suspended for a second, as by a slow disk, while its trainer was stopped with SIGTERM or SIGKILL. It then logged
"a contract was withdrawn" and discarded the residual, although no contract had changed.

**Cause.** The agent took any delta or request for a task without the trainer's locks for that of another trainer. A request can outlast its sender's locks.

**Fix.** `sparsemerge-train` marks its requests for a task with `scanning`, and those never end a hold. Nor does a delta, whose update is held until the next scan or another trainer's request for a task.

**Failed attempt.** Changing only the delta's path left the same window for the long poll of a task.

**Cost.** One more flag in the local protocol. If `trained-contracts.v1.npy` is replaced under a running trainer, nothing is sent until its next scan.

**Tests.** `test_task_request_that_outlasts_the_locks_of_its_trainer_discards_nothing` and `TestDeltaOfAnExitedTrainerIsBlockedAndDiscardsNothing`.

## A full disk was reported as a slow link

**How it showed.** After 35 rounds with a full disk, `last_error` asked for a `slowest_link_mbit` of 0.14 on loopback, and downloads stayed paused long after space was free.

**Cause.** The link's speed was bytes over wall time, and the samples survived failed attempts, so the time between retries counted as transfer time.

**Fix.** A failure that is not a slow transfer discards the measurement. The agent also measures the time in which it does not wait for the cluster.
If that is over half of a slow measurement, it names the machine and goes on downloading.

**Rejected.** Bytes over the time spent in reads: socket buffers fill while the agent computes, so the reported speed would be too high.

**Test.** `TestDiskFailureIsNotReportedAsASlowLink`, `TestSlowMachineIsNotReportedAsASlowLink`.

## The trainer reported a full disk only as "Errno 28"

**How it showed.** When the member directory's disk filled during a round, the last line was `error: [Errno 28] No space left on device`.

**Cause.** The `OSError` of a write has no path, and the commands printed it unchanged.

**Fix.** The message names the disks to check and the next step. The trainer still exits, and continues at the next start, as it did in three runs of three.

**Test.** `test_full_disk_error_names_the_next_step`.

## Closing the terminal after Ctrl-Z uploaded training on removed contracts

**Found by** an independent model that checked the fixes of the signals and the restore. No release has this bug.

**How it showed.** An outbox waited, the trainer was paused with Ctrl-Z, and contracts were removed. When the terminal closed, the update was saved in 10 of 11 runs.

**Cause.** The agent [discarded SIGHUP](bugs-agent.md#after-ctrl-c-the-result-waited-for-the-member-until-the-deadline), so it resumed its upload until the exiting trainer had released its pipe and its lock.

**Fix.** As the finder proposed, SIGHUP starts the agent's stop, unless it is ignored as under `nohup`.

**Test.** `TestHangupStopsASupervisedAgent`.

## `GET /v1/update` gave nothing after a missed round

**Found by** two independent models, which tested the agent and a member's lifecycle.

**How it showed.** It answered round 0, and `update_bytes` was 0.

**Cause.** The outbox and the last saved update shared one field.

**Fix.** A saved update that leaves that field is stored under its own key, which costs one more write of it.

**Test.** `TestLastSavedUpdateOutlastsAMissedRoundAndARestart`.

## The agent's logs could exceed the space that `member check` demanded

**How it showed.** 32 int8 deltas with a high entropy take 32 bytes per parameter, and the check demanded 44 for all files.

**Cause.** A log was bounded only by its number of entries.

**Fix.** Each of the two logs also ends at 20 bytes per parameter, and the check demands 64.

**Failed attempt.** 11 bytes per log would have kept the 44, but ended an ordinary residual log after 20 of its 32 changes.

**Cost.** 0.8 GB more is demanded at 40M parameters.

**Test.** `TestLogOfIncompressibleDeltasFitsInTheCheckedDiskSpace`.

## A recreated `state.db` made the agent report another run

**How it showed.** `GET /v1/start` answered 409 in a running run, and the trainer would have delivered its own weights.

**Cause.** The request was compared with the stored run, which is empty until the agent enters the run again.

**Fix.** It waits until the stored run is the view's.

**Test.** `TestRecreatedStateDoesNotReportAnotherRun`.

## After four empty rounds a trainer with files got no task

**Found by** a review of the journal and the code at the start of the last round, and reproduced by an independent model that tested learning.

**How it showed.** It had no task in rounds 5 to 18.

**Cause.** Each empty round counted as a missed reservation, until the upload was due as the round opened. The agent then took an update from the
residual, and a round with an update gives no task.

**Fix.** An empty round that had the member's update is no miss, and a waiting trainer gets its task before the agent takes an update.
A first version waited only if the task was ready, but the round's view precedes its version. Now a trainer that also waits for the version loses
at most every second task, even if its upload is due as each round opens.

**Test.** `TestEmptyRoundThatHadTheUpdateIsNoMissedReservation`, `TestWaitingTrainerGetsItsTaskBeforeAnUpdateIsTaken`.

## A trainer's requests cleared `last_error`

**How it showed.** It was empty in about 45% of the samples of an outage.

**Cause.** Each request woke the agent's loops, which succeeded with the old view.

**Fix.** Only success with a view that is newer than the error clears it.

**Test.** `TestTrainerRequestsDoNotClearTheErrorOfAnOutage`.

## A paused or long download kept a member out of the next run

**How it showed.** At version 25 of a run that fitted its link, the agent was still in the previous run and repeated that run's complaint.

**Cause.** Downloads and their pauses hold the mutex that entering a run needs, and watched only the version number.

**Fix.** A view that names another run cancels the download, and entering a run resets the link's measurements and report.

**Test.** `TestMemberEntersTheNextRunWhileItsDownloadIsBlocked`.

## A receipt was deleted without a comparison

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** By reading: an operator could hide an earlier run until its receipts had expired.

**Cause.** `not_found` for an earlier run counted as agreement, because a restored cluster shows no earlier run.

**Fix.** Such a receipt moves to a bucket that is never trimmed, and `member evidence` includes it. A restore adds at most the 4,096 retained records.

**Test.** `TestLedgerStopsGrowingAndRetainsDisputedReceipts`.

## The repeated stop signal interrupted the cleanup of a scan

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** Ctrl-C during a scan printed a traceback, and the readers' cleanup ended early.
- **Cause:** A generator that a KeyboardInterrupt closes sees only GeneratorExit, so the interrupt counted as discarded and was
  raised again.
- **Fix:** It is not repeated while a generator closes.
- **Test:** `test_scan_faults.py::test_repeated_stop_signal_does_not_interrupt_the_cleanup_of_a_generator`

## A restarted trainer's delta was confirmed and deleted

**How it showed.** A dead trainer's request used the sequence of its successor's task. The successor got 200, and its delta was in no residual. A
restored directory likewise confirmed a delta that it had just declared lost.

**Cause.** Every request with a used sequence counted as a repeat.

**Fix.** The state stores the accepted delta's round, step count, scale and CRC-32C, and any other gets 409. The file stays until the next task, so
that a second writer cannot be missed, and one that changes while it is read is refused. A delta is not confirmed once its residual is gone. A closed
`Pipeline` stops repeating its request.

**Rejected.** A token per issue of a task, which existing trainers would not send.

**Cost.** Two more reads of the delta file from the page cache.

**Test.** `TestRestartedTrainerIsConfirmedOnlyTheDeltaThatWasApplied`, `TestDeltaThatARestoredDirectoryLosesIsNotConfirmed`.

## After a restore, every trainer exited and blamed an old agent

**How it showed.** At `run continue`, trainers with `--follow` exited with "is of an older release".

**Cause.** The agent passed on the cluster's 404 for the restored run, which the client took for an unknown route.

**Fix.** The agent answers 409 whenever the cluster lacks the result, and a 404 with a refusal is that refusal. A follower logs that the run has no
result, and joins the next.

**Test.** `TestRestoreCannotRollVersionsBack`, `test_only_a_missing_route_is_reported_as_an_older_release`.

## One restore of a member directory was reported up to three times

**Found by** an independent model that [checked 0.4.0 under faults](independent-check.md).

**How it showed.** Three `state_loss` records within a second.

**Cause.** A mark and an update that the agent had sent before the restore were committed after the restored agent's report. Each looked like a further restore.

**Fix.** If the state has accepted no delta since its last declared loss, and no mark has a later generation, it adopts that evidence without a report. The ledger's `lost` record then has `is_repeated`.
If it has accepted one, it discards that residual and reports again, because the evidence is then the same as that of a second restore.

**Rejected.** Ignoring every unknown update of the round in which the loss was declared: a second restore in that round could then send merged mass again.

**Test.** `TestOneRestoreIsReportedOnce`.

## A check that a second pause had interrupted restored the heartbeat

**Found by** an independent model that checked the [heartbeat](bugs-exclusions.md#a-trainer-that-was-paused-alone-let-its-agent-send-training-on-removed-contracts).

**How it showed.** A trainer was paused, continued, and paused again during its next check. A new link then excluded its contracts. After it continued, the waiting update was saved.

**Cause.** The monitor asked only whether the check had begun after a lapse. It then waited three times the duration of that check, including the pause.

**Fix.** `UpdateHold` counts the lapses, and only a check without one restores the heartbeat.

**Cost.** Nothing is sent while the process is paused or starved for 10 s during every check.

**Test.** `test_check_that_a_second_pause_interrupts_does_not_restore_the_heartbeat`.

## After the service was stopped, the result waited for the member until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. It sent the signals of systemd itself. No release has this bug.

**How it showed.** With a one-way delay of 100 ms, `export` took the whole timeout instead of 15 s.

**Cause.** systemd sends SIGTERM to both the trainer and the agent. The trainer's own SIGTERM was the second one, which ended the agent before it had announced its stop.

**Fix and test.** Those for [a terminal's signals](bugs-agent.md#after-ctrl-c-the-result-waited-for-the-member-until-the-deadline).

## `member status` failed while the agent stopped

**Found by** a model that reran the trainer's reproductions under load.

**How it showed.** Just after SIGTERM to the trainer, the command exited with `EOF`.

**Cause.** It read the stored state only if it could not connect, not if the agent closed the connection.

**Fix.** A closed or reset connection counts as a stopped agent.

**Test.** `TestStatusOutlastsAStoppingAgent`.

## A stop signal was discarded during a fork

- **Found by:** an independent model that tested the trainer.
- **Symptom:** SIGTERM at the start of a scan was logged as an ignored exception, and the trainer went on sending updates.
- **Cause:** Python discards a `KeyboardInterrupt` that is raised in an at-fork hook or a finalizer.
- **Fix:** The handler starts a timer that raises it again every 20 ms, unless cleanup code is already running for it. Blocking
  the signal around the fork would have missed finalizers.
- **Cost:** None measured.
- **Test:** `test_discarded_stop_signal_is_repeated`
- **Independent check:** The fix holds, and the finder's script is outdated. It changes one file and waits for two forked readers, but readers are now forked on
  demand, so it times out and signals during training. It passed in both runs, which proves nothing, and a reported failure of it did not repeat. With all 60 files
  changed, the signal was sent during the forks 8 times, and up to 1.3 s after them 12 times. The trainer exited with 130 within 4 s each time, also when
  the log showed a discarded exception.

## A waiting command missed a SIGTERM that arrived while it was suspended

**Found by** an independent model that checked the last fixes.

**How it showed.** After SIGSTOP, SIGTERM and SIGCONT, an idle `sparsemerge-evaluate` kept running, as did `--print-text` with a full pipe.

**Cause.** Any thread can receive the pending signal. Python runs the handler in the main thread, whose system call was not interrupted.

**Fix.** The [watchdog](bugs-scans.md#a-share-that-hung-during-a-scan-kept-the-trainer-from-stopping) interrupts that call with SIGURG. A second SIGTERM could interrupt the cleanup.

**Test.** `test_signal_that_another_thread_receives_causes_an_orderly_stop`.

## After Ctrl-C, the result waited for the member until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** With a one-way delay of 100 ms, or after a closed terminal on any link, `export` took `deadline_seconds` instead of 15 s.

**Cause.** The agent was in the trainer's process group. It got the terminal's signal and then the trainer's, and a second signal ends it before it announces its stop.

**Failed attempt.** The agent got its own session. Then [Ctrl-Z no longer paused it](bugs-agent.md#after-ctrl-z-the-agent-uploaded-training-on-contracts-that-had-been-removed-since), and [Ctrl-C of a simulation took minutes](bugs-tests.md#ctrl-c-of-a-simulation-took-3-s-per-member).

**Fix.** With `--exit-with-stdin`, a second SIGTERM, SIGHUP and SIGPIPE do not end a process in the middle of its stop. Its parent kills it after a timeout. A second Ctrl-C still ends it at once.

**Rejected** without an attempt: closing the agent's input instead of sending SIGTERM, because the trainer's forked processes share that pipe.

**Test.** `TestSignalsDoNotInterruptTheStopOfASupervisedAgent`.

## The agent replaced an unresolved outbox

**Found by** two independent models, which tested the agent and a member's lifecycle.

**How it showed.** After six seconds of a full disk, the agent declared its intact residual lost.

**Cause.** `fillOutbox` took the next round's update while the last one was unresolved. The cluster's last saved round then matched no outbox, which
looks like an old copy.

**Fix.** `changeResidual` refuses to take an update while an outbox exists, and the timer does not ask for one.

**Test.** `TestUnresolvedOutboxIsNotReplacedInALaterRound`. Its first version passed without the fix, because the upload that was still being retried
resolved the outbox first.

## A task named a coordinate map that was still empty

**Found by** CI, under the race detector. **Cause.** After the file's deletion the agent still remembered it as verified, and tested only whether its path existed.
The new download then created that path. **Fix.** A download first forgets the file. **Test.** `TestTaskWaitsUntilADeletedCoordinateMapIsWholeAgain`.

## A lagging substitute sent nothing

**Found by** CI. The test was first weakened to avoid the stall, which was wrong.

**Cause.** The agent recognized a call for substitutes by its task of that round having been on standby. A member that is too far behind gets no task. If its late delta
had been saved in the previous round, it had neither a miss nor an unsent delta. The rules for slow links and long steps did not apply either, because they need the target, which has passed at the call.

**Fix.** The view says `substitute`. Such a member sends from its residual if it gets no task or is in a long step, for four rounds after its last delta.

**A wrong first fix** dropped the condition on the target. A selected member then sent too, and a run whose only member was behind advanced without training.

**Test.** `TestMemberThatIsTooFarBehindForATaskServesAsASubstitute`. A lock on `hold.lock` orders the delta and the update, in place of their timing.

## The coordinate map never came from a cache

**Found by** reading, when its resumable download became that of every blob. Its list of caches was empty, so each member got the map from a coordinator.
