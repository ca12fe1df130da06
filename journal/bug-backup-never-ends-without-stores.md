# A backup never ended while stores were down

- **Found by** an independent model that tested the operator's tools.
- **Shown:** `cluster backup` ran for 400 s without an error, and the servers deleted nothing meanwhile.
- **Cause:** each failed attempt took a newer state, whose new blobs counted as progress, and added it to the same lease.
- **Fix:** a backup copies one state, which all replicas lease, from any of them. While a quorum answers, it omits the blobs that are still unavailable 15 s after the last one arrived, and exits with 5. Only a blob that has expired after restarts starts another state, at most twice.
- **Test:** `TestBackupOmitsThePayloadsOfStoresThatAreDown`, `TestBackupContinuesWhileItsAttemptsMakeProgress`.
