# A pattern that also matched in an experiment's data missed a copy

- **Found by** an independent model that tested [an earlier fix](bug-new-pattern-stops-other-trainer.md).
- **Shown:** with production stopped, `Acme*` withheld less from the experiment than `Acme-loan*`.
- **Cause:** the other runs' roots were read only for a pattern without any match.
- **Fix:** they are [read for each new pattern](bug-experiment-trains-before-exclusion-is-read.md).
- **Test:** `test_experiment_withholds_a_copy_of_a_file_that_production_has_not_read_yet`.
