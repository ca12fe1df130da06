# A saturated link that is slower than its `link_mbit` costs elections

- **Found by** an independent model that tested the servers.
- **Cause:** the [pacer](pacing.md) keeps the network's queue short only below the real speed, which nothing measures.
- **Open,** and not attempted. A pacer would have to lower its rate when the round trip to the other coordinators grows, and tell its own queue from a peer's. That needs separate machines to tune.
- **Test:** `TestHeartbeatsCrossASaturatedLinkWithinTheElectionTimeout` is expected to fail.
