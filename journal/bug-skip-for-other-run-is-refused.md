# The `--skip` that an error advised was refused

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** for an unreadable excluded file in another run's data. That file was a ZIP with one picture, which need not have stopped the scan.
- **Cause:** a new flag had to match in the run's own data, and every member beyond a limit counted.
- **Fix:** a flag may match in the data of any run, and a member of an unsupported format only has its checksum.
- **Test:** `test_experiment_can_skip_an_unreadable_file_of_production`, `test_excluded_member_that_could_have_no_text_stops_no_scan`.
