# Blocked links between stores went unreported

- **Found by** an independent model that tested the stores.
- **Shown:** with 15 blocked links each merge took 10 s, while `status` and `cluster wait` succeeded.
- **Cause:** only links with a coordinator were observed.
- **Fix:** each aggregator's store probes the other available ones every 2 s, and reports a peer after two failures in a row. That costs n(n-1) empty requests per interval on open connections. A probe on demand would have delayed every status by its timeout. The links from an aggregator that is no store are still not probed.
- **Test:** `TestStoreReportsAnAvailablePeerThatItCannotReach`, `TestEachConditionHasOneWarning`.
