# A backup never ended if two coordinators lacked a blob and the third was down

- **Found by** an independent model that tested the operator's tools.
- **Shown:** `cluster backup` had written 2,250 files after 120 s.
- **Cause:** each failed attempt took a newer state, whose new blobs counted as progress, and added it to the same lease.
- **Fix:** [the same](bug-backup-never-ends-without-stores.md) as for unreachable stores.
- **Test:** `TestBackupOmitsThePayloadsOfStoresThatAreDown`, which takes the same path.
