# `cluster wait` certified the data from before a restore

- **Found by** an independent model that tested the [fix for an empty cluster](bug-wait-on-empty-cluster-locks-out-operator.md), of which it is a regression.
- **Shown:** after one start with the earlier data directories, `verify` accepted the versions that the restore had lost, for good.
- **Cause:** that fix rotated every key that the directory had retired, despite bad signatures. Without an open round, 0.6.0's code does so too.
- **Fix:** only the operator knows which data is right. `cluster wait` rotates only after a restore or a revocation. Otherwise it fails, and every command's error names both remedies.
- **Test:** `TestWaitDoesNotCertifyTheDataFromBeforeARestore`.
