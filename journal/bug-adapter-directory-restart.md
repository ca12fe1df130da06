# A restart deleted files in `adapter`, and did not restore a lost one

**Found by** an independent model that tested the member's programs.

**How it showed.** A start after the run's end deleted a file that the user had added to `adapter`. Once the trainer had joined the next run, it did not restore a deleted `adapter`.

**Cause.** A repeated delivery replaced the whole directory. `joined-run.json` forgot a run when the next one was joined.

**Fix.** A repeated delivery replaces only its own files. `joined-run.json` keeps `previous_run_id`, whose result a start delivers if `adapter` is missing.

**Costs.** A member that moves `adapter` away downloads it again at the next start. If the current run has finished too, the earlier result is archived a second time.

**Tests.** `test_repeated_delivery_keeps_the_files_that_a_user_has_added` and `test_lost_result_is_restored_during_the_next_run`.

**Second reading.** An independent model found that the renames failed if `adapter` was a link to another file system, so each file is now copied atomically:
`test_repeated_delivery_follows_a_link_to_another_file_system`.
