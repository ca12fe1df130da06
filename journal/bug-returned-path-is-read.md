# Reading returned files again leaked a withdrawn contract and stalled a trainer

**Found by** an independent model that tested the fix for [outages of a share](bug-outage-loses-contracts.md).

**How it showed.**

- A contract was moved into an excluded directory, and an editor saved it again at its old path. The running trainer trained on it without a report.
- With one file that was absent and present for 8.5 s each, a member saved no update in 68 s.
- A returned file stayed unused after a second outage during the scan, or if it was empty at first. A new run under `--follow` ended the report of the missing files.

**Cause.** The trainer kept the path of each missing file, and read whatever appeared there. Each return and each absence cost a round. A scan for a new run cleared the list.

**Fix.** The automatic reading is undone: a file that one scan has missed waits for the next start or run. The process keeps the keys of all files that it has read,
only to report the missing ones after each scan.

**Rejected** without an attempt: awaiting only files whose whole directory is missing, limiting the returns per path, and waiting for a stable signature. Each covers only some of the cases.

**Cost.** An outage needs a restart again, which is a known issue. So does a file that is edited during a scan with exclusions. The keys take 8 bytes per file.

**Tests.** In `python/tests/test_share_outages.py`: `test_running_trainer_does_not_read_a_withdrawn_file_that_is_saved_at_its_old_path`,
`test_file_that_repeatedly_disappears_interrupts_the_trainer_once` and `test_running_trainer_reports_its_missing_files_until_a_restart`.
`test_running_trainer_reads_its_missing_files_when_they_return` is expected to fail.

**Review.** An independent model checked the replaced tests with mutants. `test_changes_during_scan.py` was as strict as before, but `test_share_outages.py` had lost two checks
that the product still passed. It accepted the change with both restored: `test_file_that_is_missing_after_the_second_scan_is_withdrawn` and `test_outage_causes_only_one_discard`.
No test checks that the monitor detects a return, which a future fix needs, or that `train.py` passes `used_file_keys` on.
