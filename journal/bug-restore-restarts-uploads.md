# A restore did not finish over a link with recurring outages

**Found by** an independent model that tested the operator's commands.

**How it showed.** At 5 Mbit/s with an outage of 8 s in every 25 s, the restore of 15 MB had not ended after 200 s. Without outages it took 25 s.

**Cause.** Each upload began with a stall timeout of 2 s, so an outage ended it. Sixteen uploads shared the link, so each needed almost the whole transfer time.
After three failures of one blob, the client uploaded every blob again to the next replica. `run create` used the same code.

**Fix.** One command now remembers which blobs each replica has, and its longest stall timeout. After a failure, large blobs go one at a time.
The attempt limit starts again if a new upload has finished. A replica that refuses the command gets every blob again, because it may have lost them.
The case above takes 55 s, and 21 MB at 20 Mbit/s with outages of 15 s take 27 s. Without outages it takes 27 s. Each is one run on a busy machine.

**Cost.** After one failure, the rest of the command uploads large blobs serially. After several stalls, it waits up to a minute on a lost connection.

**Open.** The upload of one blob cannot resume, which would need a new route. If every outage resets the connection or lasts over a minute, a blob that
needs longer than the link stays up never arrives.

**Test.** `TestRestoreFinishesOverALinkWithRecurringOutages`, `TestBlobsAreUploadedAgainToAReplicaThatHasLostThem`, and `TestUploadOfOneBlobResumesAfterAConnectionReset`, which is expected to fail.
