# An edited `replica` made `cluster wait` fail

- **Found by** an independent model that tested the operator's tools.
- **Shown:** a former store stayed listed, and a new one was none until its restart.
- **Cause:** [the same](bug-renew-strands-former-stores.md) missing comparison.
- **Fix:** `cluster renew` refuses to change a store's replica. An aggregator may still become a store, and the manual names the restart.
- **Test:** `TestRenewalTakesNoStoreFromItsReplica`.
