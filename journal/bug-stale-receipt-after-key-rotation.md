# After `rotate-key`, a resent stale update got `bad_signature`

**Found by** an independent check of the promises.

**How it showed.** The same bytes got `stale` before the rotation, and a logged refusal after it.

**Cause.** Only a saved or pending update was exempt from the comparison with the current key.

**Fix.** The state keeps a member's last ten rotated keys. They can only get the answer `stale`, and a new invitation clears them.
Earlier state formats did not keep rotated keys, so a rotation before the upgrade still has the old effect.

**Test.** `TestStaleReceiptOutlivesKeyRotation`. `TestKeyRotatedBeforeTheUpgradeIsKeptForStaleReceipts` is expected to fail.
