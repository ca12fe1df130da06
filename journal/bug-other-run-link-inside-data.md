# A new pattern missed another run's data behind a link in this run's data

- **Found by** an independent model that tested a member, before the release.
- **Symptom:** with an experiment on `data/pilot`, a link into `snapshots/`, production trained on a copy of a file that was excluded there.
- **Cause:** [the lexical comparison of roots](bug-other-run-repointed-link.md) took it for a part of production's data, whose walk omits that link.
- **Fix:** a root behind a link is read as another run's data.
- **Test:** `test_new_pattern_reads_the_data_of_another_run_behind_a_link_that_this_run_omits`.
