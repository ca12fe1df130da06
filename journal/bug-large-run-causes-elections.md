# A `run create` that did not fit caused elections and kept its checkpoint

- **Found by** an independent model that tested the fixes of the stores.
- **Shown:** the term rose by about 20 during the command's retries, and the staged checkpoint stayed on every coordinator for an hour.
- **Cause:** each attempt wrote until the disk was full, and a failed write makes a leader resign. Only a successful command released its staged blobs.
- **Fix:** the upload, the compressed checkpoint and the offer to the peers check the free space before they write. A refused command releases its blobs, which the operator stages again anyway.
- **Test:** `TestRunThatDoesNotFitCostsNoElectionAndNoSpace`.
