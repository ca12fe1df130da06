# A new pattern misses the excluded files of a run of 0.6.0

- **Found by** an independent model that tested a member.
- **Symptom:** a copy of a file that only a stopped run's data had was trained on, without a warning.
- **Cause:** 0.6.0 stored no `data-roots.json`.
- **Open:** the other runs warn, and the upgrade scans each run. The common directory of the files in its corpus is no substitute: with several roots it can be `/`, and the scan would read files that the member never named. An error would stop each upgraded member that has an ended experiment.
- **Test:** `test_run_of_an_earlier_release_has_its_excluded_files_read_or_is_named`.
