# A renewal took stores from their replica without draining them

- **Found by** an independent model that tested the stores.
- **Shown:** after `replica` was deleted from `cluster.toml`, `cluster wait` never succeeded, and later rounds had two copies.
- **Cause:** `cluster renew` did not compare the key with the issued certificate. A coordinator also counted abandoned stores as relieving it.
- **Fix:** `cluster renew` refuses the change. A coordinator takes over the payloads if its replica has only abandoned stores.
- **Test:** `TestRenewalTakesNoStoreFromItsReplica`, `TestCoordinatorTakesOverOnceTheStoresOfItsReplicaAreAbandoned`.
