# A mistyped --data replaced a run's stored roots

- **Found by** an independent model that read the fixes of the exclusions.
- **Symptom:** the other runs then no longer read that run's excluded files for a new pattern.
- **Cause:** the trainer stored its roots before it accessed them.
- **Fix:** roots that differ from the stored ones must exist.
- **Test:** `test_mistyped_data_keeps_the_roots_of_the_run`.
