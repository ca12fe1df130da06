# A new pattern stopped the trainer of an experiment on other data

- **Found by** an independent model that tested a member.
- **Shown:** the experiment exited with "matches nothing" if its scan ended before production's.
- **Cause:** a pattern counted as matched only once some scan had stored its match.
- **Fix:** each run stores its roots, and a scan looks for a new pattern below those of the other runs. That also withholds the copies. Waiting for the other trainer was rejected, because it may be stopped, or wait too.
- **Test:** `test_pattern_that_matches_only_the_data_of_another_run_withholds_its_copies`.
