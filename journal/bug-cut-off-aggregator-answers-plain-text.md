# A cut-off aggregator answered in plain text

- **Found by** the check of the record against the protocol's description.
- **Cause:** the lease's guard preceded the handlers that write refusals. Members relied on it, because they keep using a store after a refusal.
- **Fix:** it answers `unavailable` with `is_cut_off`, after which a member leaves the store. A member of 0.6.0 retries it until its view changes.
- **Tests:** `TestRequestWaitsOneSecondForLease`, `TestUploadTriesBothStoresBeforeACoordinator`.
