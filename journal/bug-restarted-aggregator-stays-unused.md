# A repaired and restarted aggregator kept its backoff

- **Found by** an independent model that tested the aggregators' fixes.
- **Shown:** after three late merges and a restart, it got partitions after 61 s, and in 0.6.0 after 2 s.
- **Cause:** a restart no longer reset anything, so that a hostile aggregator could not end its backoff at will.
- **Fix:** one restart per hour ends it.
- **Test:** `TestOnlyOneRestartPerHourEndsABackoff`.
