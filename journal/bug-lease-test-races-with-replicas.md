# The test of a backup's lease failed now and then

- **Found by** CI: a payload that the test expected to expire stayed for a minute.
- **Cause:** a lease is returned once one replica has granted it. Another can grant it some rounds later, and then keeps those rounds too, which is harmless. The test assumed that round 3 was never covered. With a random delay of up to 93 ms before those requests, it failed 4 of 6 times, and the new one 0 of 6.
- **Fix:** the test publishes until any later round's payload is deleted, and then reads the leased one.
- **Test:** `TestBackupOutlastsTheRetentionOfItsPayloads`.
