# The evidence lacked its updates after a slow download of the coordinate map

- **Found by** an independent model that tested the operator's tools.
- **Shown:** `evidence` exited with 0, and `verify` checked no sum.
- **Cause:** the version was chosen before the map was downloaded, and the lease taken after.
- **Fix:** the lease comes first and the map last. The command warns if fewer rounds have their updates than were requested.
- **Test:** `TestEvidenceHasItsUpdatesAlthoughTheSpecificationOutlastsTheirRetention`.
