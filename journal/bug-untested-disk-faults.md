# Four faults of the storage that were fixed before they had a test

**Found by** an independent model that read the replication's code. Each test fails with its fix undone.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| A failed unlink or directory fsync left a blob file without a record until a restart | The file is recorded as unusable, so the collector retries | `TestCollectorRepeatsFailedDeletion`, `TestCollectorDeletesFileWhoseDirectorySyncFailed` |
| A leader kept offering a damaged checkpoint that no peer had, and added no other | It discards and rebuilds it | `TestDamagedUnproposedCheckpointIsDiscarded` |
| A read error in a later record of the log stopped the start | The log counts as truncated | `TestReadErrorAfterFirstRecordLeavesTruncatedLog` |
| A catch-up started goroutines for all its blobs at once | At most 1,024 fetches of one snapshot run | `TestCatchUpBoundsItsGoroutines` |

`blobLeases` and `stagedPins` look alike, but neither can do the other's job. Staged blobs expire together after the last upload, because a restore can take hours; with that rule,
frequent backups would keep the blobs of an interrupted one for ever. A backup's lease has a fixed set of blobs and its own timeout; with that rule, a long restore would lose its first blobs.
