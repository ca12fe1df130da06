# Pipelined small responses stopped all large transfers

- **Found by** an independent model that tested the servers.
- **Shown:** with `link_mbit = 20`, one member requested ranges of 7,000 bytes for 15 s. No version came for 39 s.
- **Cause:** a write below 8 KiB was counted but never waited, so the [pacer's](pacing.md) debt had no bound.
- **Fix:** a connection's small writes wait once they add up to 8 KiB within one turn. [New connections](bug-new-connections-bypass-pacer.md) needed a second fix.
- **Test:** `TestManySmallWritesDelayOtherConnectionsLikeALargeOne`.
