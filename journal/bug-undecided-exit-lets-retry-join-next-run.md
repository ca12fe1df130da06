# After exit code 5, a restart trained in the next run

- **Found by** an independent model that tested the new exit code, before the release.
- **Cause:** the trainer recorded the run as finished before it failed, so a supervisor's restart counted as a new start, which joins the current run.
- **Fix:** an undecided run is not recorded as finished. If it is replaced, the error names `--follow` and the file to delete.
- **Test:** `test_restart_after_an_undecided_result_joins_no_other_run`.
