# One store's low `link_mbit` slowed every round

- **Found by** an independent model that tested the servers.
- **Cause:** all stores take equal shares, so the slowest sets the [intake](pacing.md).
- **Fix:** the leader marks the stores up to some speed as slow if that more than doubles the intake. A slow store takes payloads only if its replica has no other.
- **Rejected:** comparing with the median can lower the intake, when most of one replica's stores are slightly slow.
- **Limit:** a replica's only store must receive every payload. Planning for a majority instead would leave that replica behind for good.
- **Test:** `TestStoreWithALowLinkTakesNoPayloadsIfItsReplicaHasAnother`.
