# Nothing named the store whose `link_mbit` slowed every round

- **Found by** an independent model that tested the servers.
- **Shown:** one of six stores had `link_mbit = 0.5`, the others 20. Rounds took 12 s instead of 3.3, and `status --strict` succeeded.
- **Cause:** uploads are [paced](pacing.md) to the slowest store that takes them, and the status lacked the stores' values.
- **Fix:** the warning `store_link_low` names a store below half of the median of the paced stores that take uploads.
  The first attempt omitted stores that are marked slow, which such a store is for part of the time.
- **Limits:** rounds stay slow until the value is corrected. A store is not reported if it is the only paced one that takes uploads.
- **Test:** `TestWarningNamesTheStoreWhoseLinkLimitsAllUploads` and `TestIntakeLinksIncludeSlowStoresButNoRelievedCoordinator`.
