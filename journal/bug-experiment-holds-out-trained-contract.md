# An experiment added trained contracts to the member's evaluation set

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** an experiment on a subdirectory held out contracts that production had trained on, and so did all later runs.
- **Cause:** as in [the removal](bug-experiment-changes-production-evaluation-set.md).
- **Fix:** its additions stay in its corpus. It may still evaluate on what production trains on: the alternative is no vote, and it never trains on them itself.
- **Test:** `test_experiment_on_a_part_of_the_data_does_not_change_the_set_of_the_member`.
