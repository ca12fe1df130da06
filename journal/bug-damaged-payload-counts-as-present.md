# A damaged payload counted as present after a restart

- **Found by** an independent model that tested the stores, from the code.
- **Shown:** `cluster wait` would succeed, and a resent update be confirmed, with a truncated file.
- **Cause:** a file counted by its name. A file that had failed one read was also restored only if every other store answered that it lacked it.
- **Fix:** a store verifies its assigned files after a start, and an existing file before a confirmation. A repair tries the local file first, and asks a store that was silent last.
- **Test:** `TestDamagedFileOfAnEarlierProcessCountsNeitherAsPresentNorAsAConfirmation`, `TestIntactFileIsRestoredAfterAReadErrorWhileAnotherStoreIsDown`, `TestSilentSourceIsAskedLastAfterItsTimeout`.
