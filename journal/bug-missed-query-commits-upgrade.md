# An upgraded leader committed the upgrade while a coordinator of 0.6.0 was running

- **Found by** an independent model that tested rolling upgrades, once in about 165 restarts, under CPU load.
- **Shown:** the old coordinator stopped at the upgrade's entry, and rounds paused for 6 s.
- **Cause, from the code:** one failed query of a peer counted as "down". A query fails after 1 s, and also when the request that started it is canceled.
- **Fix:** a minority must fail five queries, and a canceled check allows nothing. The leader resigns to the peers that this check has found, without a further query.
- **Cost:** a coordinator whose host is silent delays the upgrade, and the first command of a new cluster, by 5 s instead of 1 s. One that refuses connections delays nothing.
- **Test:** `TestQueryThatTimesOutOrIsCanceledDoesNotAllowTheUpgrade`.
