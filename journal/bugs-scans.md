# Bugs in scans

File servers and reader processes hang, and a scan must still end.
Each entry describes the code of its time. Independent models found most of these bugs.

## A loop never got a finished run's result after `sparsemerge-train` had stopped

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** `Member.iterate_rounds` on a finished run repeated its last loss and the request for the result without end, and `export` waited for it until the deadline.

**Cause.** A stopped `sparsemerge-train` leaves a hold that only a training task ends. Each loss that it refused made the next request for the result fail.

**Fix.** Only a hold that a running process has locked does that. After an abandoned scan the loss is still refused, so that member's vote is missing.

**Test.** `TestLossThatAnAbandonedScanRefusesDoesNotBlockTheResult`. `TestLossThatABarrierRefusesFailsTheNextRequestForTheResult` had asserted the loop with an abandoned scan.
It now takes the lock, as the finder prescribed, with the same assertions.
Another independent model found it as strict as before. `TestLossThatARunningScanRefusesFailsTheNextRequestForTheResult` covers the one of its seven mutants that had passed.

## A hung mount let a withdrawn contract's update leave, and blocked stop signals

**Found by** an independent model that checked the corrections of the exclusions, by reading the code. The developer reproduced it with a paused FUSE server in an excluded directory.

**How it showed.** An update waited for the network, the mount hung, a contract was removed, and the network returned. The update was saved. The log named no path,
and neither a running nor a starting trainer exited within 20 s of SIGTERM. By reading, the monitor then paused for three times the length of the outage.

**Cause.** Nothing noticed that a check made no progress. Only a fatal signal ends such a system call, and Python runs its handlers in the main thread.

**Fix.** The checks and the walks that enter exclusions run in an `AccessThread`, which records each path before its access. After 5 s at one path, the waiting thread logs it and starts a hold.
That check is repeated once before the hold ends, and the used files are now checked after the links. In the same case, no update was saved, training resumed with the mount, and both trainers exited with 130.

**Rejected** without an attempt: skipping the mount, because a link in it can cover a used file, and repeating until no check blocks, which never ends if each request times out.

**Cost.** Two threads and one SQLite connection. A check of 15,000 files and their backup took 0.24 to 0.28 s of CPU instead of 0.20 to 0.27 s (three alternating runs on a shared machine).
An access that takes over 5 s cancels a running upload, which is repeated.

**Limit.** If the repeated check blocks too, a link that is added meanwhile can wait for the next check, up to a minute later.
The main thread still lists the used files and streams JSON Lines during a scan. Moving that work, with its SQLite transaction and its forks, was not attempted.
A timeout bounds such a stop: see [bugs-scans.md#a-share-that-hung-during-a-scan-kept-the-trainer-from-stopping](bugs-scans.md#a-share-that-hung-during-a-scan-kept-the-trainer-from-stopping).

**Tests.** `python/tests/test_blocked_mount.py`. `test_stop_signal_ends_a_scan_that_blocks_while_it_reads` is expected to fail.

## A share that hung during a scan kept the trainer from stopping

**Found by** the developer of [bugs-scans.md#a-hung-mount-let-a-withdrawn-contracts-update-leave-and-blocked-stop-signals](bugs-scans.md#a-hung-mount-let-a-withdrawn-contracts-update-leave-and-blocked-stop-signals), which left it open.

**How it showed.** A FUSE server was paused after the trainer had opened a contract on it. The trainer still ran 70 s after SIGTERM, for a JSON Lines file and for a text file.

**Cause.** The main thread streams JSON Lines, and runs no signal handler during a killable wait. For a text file, the cleanup ran, but Python's exit then joined the blocked reader process.

**Fix.** A thread in `commands/stop_watchdog.py` learns of a stop signal through `signal.set_wakeup_fd`. If the main thread then runs no handler for 60 s, it prints a message and exits with 130.
An orderly stop handles SIGALRM every 20 ms, so its cleanup can take any time. Python's exit has 60 s after it.
The two trainers exited after 61 and 63 s, and saved an update after a restart. The JSON Lines file was opened with `FOPEN_NOFLUSH`, before and after the fix: see the limit.

**What failed.** The pipe alone stays empty, because Linux assigns the signal to the blocked main thread. The watchdog therefore changes its own signal mask at each poll, which delivers the signal to it.
A watchdog that ended with the command missed the case of the text file.

**Cost.** One thread that wakes each second. A stop during a single computation of over 60 s also skips the cleanup, so temporary files stay, as after SIGKILL.

**Limit.** Without `FOPEN_NOFLUSH`, Linux waits for a FUSE server when an exiting process closes a file. The trainer and its children then remained after the watchdog's exit, and also after SIGKILL.
The scan still logs nothing while it is blocked. NFS was not tested.

**Tests.** `python/tests/test_stop_watchdog.py`. `test_stop_signal_ends_a_scan_that_blocks_while_it_reads` demands an immediate, orderly stop, and is still expected to fail.

## Contracts that returned after an interrupted scan were never used

**How it showed.** A share was absent in a scan that was stopped during the grouping. After its return, its contracts were counted but neither trained on nor held out.

**Cause.** The checksum of the last grouping matched again, so the new rows got no unit.

**Fix.** The grouping also runs if a contract has no unit.

**Test.** `test_contracts_that_return_after_an_interrupted_scan_are_used`.

## Readers that were killed while idle made an intact file unreadable

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** After two idle readers were killed, the next file was reported as having crashed its parser, and was not trained on
  until the next start.
- **Cause:** Its second attempt went to another dead reader.
- **Fix:** The second attempt ends the idle readers, and forks a new one.
- **Cost:** After a crash, the readers start LibreOffice again.
- **Test:** `test_scan_faults.py::test_readers_that_are_killed_while_idle_are_replaced`

## After an outage of a share, its contracts stayed unused and changed sides

**How it showed.** After an outage of 3 s, a running trainer used 5 of 205 contracts, with an empty `data-problems.log`. After a restart, it trained on all 13 held-out ones,
which had been edited earlier.

**Cause.** Each scan replaced the trainer's files by those that it had read, and only those were checked. A contract's side was stored in the row that the scan deleted.

**Fix.** The trainer names each missing file that it has read, also in later runs, and asks for a restart. Reading returned files automatically
[was undone](bugs-exclusions.md#reading-returned-files-again-leaked-a-withdrawn-contract-and-stalled-a-trainer), so that part is a known issue. The corpus keeps the side of each absent
file by its path, and of each absent contract by its digest. The path serves an edit during the outage, and the digest serves JSON Lines and a new name.

| Rejected | Why |
| --- | --- |
| Keeping the contracts during the outage | An unmounted share looks like a withdrawal. |

**Cost.** Two tables in corpus format 6, which keep the paths and digests of removed contracts until the corpus is deleted.

**Limit.** A draft that is first read while its contract is absent gets a side of its own, because no sketch of a withdrawn text is kept.

**Tests.** `test_running_trainer_reports_its_missing_files_until_a_restart` and `test_contract_stays_on_its_side_of_the_split_through_an_outage` in `python/tests/test_share_outages.py`.

## A killed reader or one slow file blocked the scan

- **Found by:** an independent model that tested the document readers.
- **Symptom:** A reader that was killed during its reply hung the scan for ever. A page with 250,000 shapes had not ended after
  150 s.
- **Cause:** All readers shared one result pipe, only renderers had a timeout, and each shape was compared with all objects.
- **Fix:** Each reader has its own pipes and one file at a time, with a timeout of 600 s. A file whose reader dies is read once
  more, alone. Shapes are compared only with text; the scan of that page took 7 s.
- **Cost:** One message per file instead of one per eight. A file that times out is tried again at each start. The simulator still
  uses a pool with a shared pipe.
- **Test:** `test_scan_faults.py`, `test_shapes_of_a_drawing_are_not_compared_with_one_another`

## A reader that was suspended during its reply hung the scan

- **Found by:** an independent model that checked the readers' fixes, by reading the code.
- **Symptom:** A reader that got SIGSTOP after the first bytes of its result blocked the scan for good.
- **Cause:** The timeout covered only the wait for the first byte.
- **Fix:** A timer kills a reader whose reply takes 60 s. It then counts as crashed, and the file is read again.
- **Test:** `test_reader_that_is_killed_or_suspended_during_its_reply_is_replaced`

## Every first scan failed with SQLite before 3.33

- **Found by:** an independent model that tested the [sides of drafts](bugs-evaluation-set.md#a-draft-from-a-shared-form-got-the-other-side-than-its-contract).
- **Symptom:** With SQLite 3.30, a scan of a new or changed contract ended with `near "FROM": syntax error`. 86a0f95 works with that library.
- **Cause:** The side of a new record was set by `UPDATE` with a `FROM` clause. Python usually links the system's SQLite, for which no minimum version is documented.
- **Fix:** A query lists the groups with new records, and each is updated by its key.
- **Test:** `test_scan_uses_no_update_from_clause_which_needs_sqlite_3_33`. The scan was also run with SQLite 3.30.

## A directory without search permission, a full disk or a damaged corpus ended a scan without a remedy

**How it showed.** One directory of mode 644 aborted every scan. A disk that filled during the grouping gave SIGBUS. A damaged `corpus.sqlite` gave a
traceback. A directory named like a lock file, such as `J.Lock`, was skipped without a report.

**Cause.** The checks of a path ran outside any handler. The index was a mapping of a sparse file. The names of metadata applied to files and directories alike.

**Fix.** An error for a path is reported as that path's problem. The index is allocated before it is mapped. The damage is reported with its remedy.
Files and directories have separate lists of names.

**Test.** `test_directory_that_cannot_be_searched_is_reported`, `test_full_disk_during_the_grouping_is_reported`,
`test_damage_after_the_header_names_the_fix`, `test_directory_named_like_a_lock_file_is_read`.

## A stop signal waited for a blocked check of the contracts

**Found by** a model that reviewed the trainer's fixes.

**How it showed.** With a check that blocks, as on an unreachable file server, the trainer did not exit after SIGTERM.

**Cause.** The cleanup joined the monitor's thread, and a repeated signal does not interrupt cleanup code.

**Fix.** After a stop signal, the daemon thread is not joined. A timeout on every join was rejected: a late thread could start a hold that no scan ends.

**Test.** `test_stop_signal_does_not_wait_for_a_blocked_check`.

## A transient read error made an intact blob lost until a restart

**Found by** an independent model that reviewed the fix for [leaders with unusable blobs](bugs-replication.md#a-leader-that-could-not-read-or-write-blobs-kept-the-leadership).

**Symptom.** The only coordinator failed to open a checkpoint once. It then refused every download of it, and `status` advised a copy from a backup.
0.4.0 served it again, unless the error was `EIO` or `ENOENT`.

**Cause.** Every read error now marks the blob as corrupt, and only a peer's copy cleared that mark.

**Fix.** When no member has the blob, the replica verifies its own file again, and stores it if it is intact.

**Cost.** One read of a lost blob's file per attempt to repair it.

**Test.** `TestOnlyReplicaServesBlobAgainAfterTransientReadError`.
