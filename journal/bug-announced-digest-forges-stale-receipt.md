# An announced digest got a stale receipt for a merged update

- **Found by** an independent model that tested the servers.
- **Shown:** a member announced the digest of its merged update with the header of a round that it had missed. With the receipt, `verify` accused an honest cluster.
- **Cause:** a closed round answers `stale` for any digest of a member without a saved update, and the coordinator signed the unproven one.
- **Fix:** an announced digest selects only an update that the log has. A late update is received in full, which [costs time](pacing.md#two-faults-of-the-first-version) after round 1.
- **Test:** `TestOnlyASavedUpdateGetsAReceiptWithoutItsBody`.
