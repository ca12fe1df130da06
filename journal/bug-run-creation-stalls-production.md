# Creating a run sent its checkpoint twice, and stopped the other runs

- **Found by** an independent model that tested the limits.
- **Shown:** with five coordinators at 100 Mbit/s, no command committed for 48 to 114 s, and 2,085 MB or more were sent where 1,170 MB suffice.
- **Cause:** blobs were offered one after the other, and a follower deleted each 10 s after its transfer. It fetched them again while it held the entry.
- **Fix:** one request offers all of a command's blobs. The receiver pins them until the sender closes the response, or is unreachable. Likewise, the leader waits for a snapshot's transfer at 1 Mbit/s before it sends that again, unless the connection ends.
- **Test:** `TestFirstBlobOfACommandIsSentOnceAlthoughTheSecondOutlastsTheGracePeriod`, `TestLargeSnapshotIsSentAgainOnlyAfterItsTransferTimeOrADisconnection`.
