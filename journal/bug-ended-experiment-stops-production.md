# Another run's missing data stopped the trainer

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** at a new pattern and at each restart, after an ended experiment's data was deleted or mistyped.
- **Cause:** [reading the other runs' excluded files](bug-experiment-trains-before-exclusion-is-read.md) required their roots to exist.
- **Fix:** a missing root causes a warning, and is read when it returns. Other errors name the file to delete. A scan without training replaces the roots of an earlier such scan.
- **Test:** `test_missing_data_of_another_run_stops_no_scan_and_is_read_when_it_returns`.
