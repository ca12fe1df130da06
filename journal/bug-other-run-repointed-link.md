# A new pattern read the earlier target of another run's linked data

- **Found by** an independent model that tested the fixes of the exclusions, before the release.
- **Symptom:** after a stopped experiment's `--data` link was repointed, copies of the excluded files in its new target stayed in production's corpus.
- **Cause:** the roots were stored resolved.
- **Fix:** they are stored as given, and compared lexically, so that no scan accesses another run's mount.
- **Test:** `test_new_pattern_reads_the_current_target_of_the_linked_data_of_another_run`.
