# Another run's `--data ../PATH` was lost with its working directory

- **Found by** an independent model that tested a member, before the release.
- **Symptom:** after that directory was deleted, a new pattern warned that the data was unavailable, and a copy of its excluded file was trained on.
- **Cause:** the stored path led through the working directory.
- **Fix:** the leading `..` are resolved.
- **Test:** `test_new_pattern_reads_the_data_of_another_run_whose_working_directory_is_deleted`.
