# A renewal beside a revocation left a revoked certificate

- **Found by** an independent model that tested the operator's tools.
- **Shown:** both commands succeeded, and the file to copy predated the cutoff.
- **Cause:** `cluster revoke` issued its certificate without the cluster directory's lock.
- **Fix:** it takes the lock, so one of two overlapping commands is refused.
- **Test:** `TestConcurrentChangeOfTheClusterFileIsRefused`.
