# A flipped bit in `state.db` changed the residual

**Found by** an independent model that tested a member's restrictions and restarts.

**How it showed.** With one changed digit of the last update's level value, the agent started and subtracted other values from the residual.

**Cause.** bbolt has checksums only for its meta pages.

**Fix.** The state's JSON begins with a CRC-32 of its other members, and a mismatch is reported as a damaged file. The checksum is inside the JSON, so a
release that does not know it drops it with its next commit. Ledger records have none.

**Test.** `TestFlippedBitNeverChangesTheState`.
