# `add-aggregator` and `replace-coordinator` applied an edit that `cluster renew` refuses

- **Found by** an independent model that read the operator's tools.
- **Shown:** with a store's `replica` or the number of coordinators changed in `cluster.toml`, both commands wrote that to every node's directory.
- **Cause:** only the renewal compared the file with those directories.
- **Fix:** the three commands share `checkEdits`. `cluster revoke` has no such check, because no edit may delay a revocation.
- **Test:** `TestRenewalTakesNoStoreFromItsReplica`, `TestRenewalKeepsTheNumberOfCoordinators`.
