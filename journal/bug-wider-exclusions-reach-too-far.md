# Four regressions of the wider exclusions

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** `Acme*` matched `tenant=AcmeLegal` above `--data`, and an archived video in an excluded directory stopped each scan. From the code: `sparsemerge-adapt` replaced a run's roots, and another run's hung mount blocked each scan.
- **Cause:** every ancestor was a partition, each failed read counted, every command stored its roots, and those were resolved at each scan.
- **Fix:** except for Parquet, only the innermost partitions count. An unsupported file stops the scan only if it is a backup of a supported one. A trainer's roots stay. They are stored resolved, and accessed only for a new pattern.
- **Test:** `test_only_the_directories_right_above_a_table_are_partitions`, `test_inaccessible_excluded_file_of_an_unsupported_format_stops_the_scan_only_if_it_is_a_backup`, `test_other_command_keeps_the_roots_of_the_trainer`, `test_data_of_another_run_is_accessed_only_for_a_new_pattern`.
- **Open:** a new pattern still waits for another run's hung mount, and logs its path.
