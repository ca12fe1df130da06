# Requests repeated work that grows with the run

- **Found by** an independent model that reviewed the code.
- **Shown:** runs of different sizes evicted each other's partitioning (26 ms at 1B parameters), a transfer in ranges paused every 30 s for a hash of the whole blob, and a backup searched all payloads for each blob.
- **Cause:** a cache of one entry, a fixed lifetime of a verification, and a linear search.
- **Fix:** 16 partitionings are cached. For ranges, whose receivers check the content, a verification lasts for the blob's transfer at 5 Mbit/s. A backup finds its payloads in its lease, and a merge searches the unpublished rounds first.
- **Test:** `TestRunsOfDifferentSizesKeepTheirPartitionings`, `TestRangeOfALargeBlobWaitsForNoRepeatedVerification`. The search has none.
