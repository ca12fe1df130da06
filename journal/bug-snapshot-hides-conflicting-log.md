# A snapshot deleted the only copy of updates that an override had skipped

**Found by** an independent model that tested the replication on real processes.

**Symptom.** The skipped peer returned after a compaction, installed the leader's snapshot, and deleted the blobs 10 s later without a message.

**Cause.** Only positions up to the local commit index were compared, and a snapshot did not say which terms its entries had. The survivors could also reuse a term of the skipped peer, or stay below it, so that it matched or won.

**Fix.** Snapshots list the first index of each term, and the receiver compares the term at its commit index. An override raises the term by a random amount above 2^20. A snapshot of 0.4.0 has no list, so the list starts at the upgrade.

**Cost.** A few bytes per election in each snapshot, for at most 65,536 elections. Terms are large after an override.

**Tests.** `TestReplicaSkippedByOverrideNeitherWinsNorInstallsSnapshot`.
