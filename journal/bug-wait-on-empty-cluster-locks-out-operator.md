# `cluster wait` on coordinators without their disks retired the intact cluster's key

- **Found by** an independent model that tested the operator's tools.
- **Shown:** after one start without the data directories, `backup`, `export` and `cluster wait` failed on a signature, and `verify` called honest evidence forged.
- **Cause:** the empty cluster's epoch was older than the directory's, so `cluster wait` rotated the key.
- **Fix:** it only warns about such a cluster; a restore rotates anyway. The [first version](bug-wait-certifies-outdated-data.md) also repaired a retired key by itself.
- **Cost:** to start again from a used directory without a restore, the operator runs `cluster rotate-key`, as the warning says.
- **Test:** `TestWaitOnCoordinatorsWithoutTheirDisksLeavesTheClusterUsable`.
