# `sparsemerge-train` exited with 0 after an undecided result

- **Found by** the review of known issues before release 0.7.0.
- **Symptom:** a script went on to serve or adapt the previous adapter, or none.
- **Cause:** the command logged a warning and ended as after a delivery. It also downloaded the start, which it then discarded.
- **Fix:** without `--follow` it exits with 5 and names the remedy, also if it learns of the result after a restart. The member is not reported as failed. The model keeps the last version, so nothing is downloaded.
- **Tests:** `test_undecided_result_replaces_no_adapter`, `test_restart_keeps_the_adapter_if_the_replaced_run_is_undecided`.
