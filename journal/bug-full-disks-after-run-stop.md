# Full disks had no way out after `run stop`

- **Found by** an independent model that tested the fixes of the stores.
- **Shown:** after a stop on full disks, the documented `run update` was refused, and `run continue` could not succeed.
- **Cause:** every update reopened its run, so a stopped run accepted none.
- **Fix:** an update of only `payload_retention` and `version_retention` applies to a run that has ended or is stopping. It keeps the run's state, its result and the wait for its votes.
- **Test:** `TestLowerRetentionAppliesWithoutAPublication`.
