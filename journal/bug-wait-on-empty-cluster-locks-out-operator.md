# `cluster wait` on coordinators without their disks retired the intact cluster's key

- **Found by** an independent model that tested the operator's tools.
- **Shown:** after one start without the data directories, `backup`, `export` and `cluster wait` failed on a signature, and `verify` called honest evidence forged.
- **Cause:** the empty cluster's epoch was older than the directory's, so `cluster wait` rotated the key. When the data returned, its health check verified a descriptor before the rotation that would have repaired it.
- **Fix:** it does not rotate the key of a cluster that has lost its state, and warns; a restore rotates anyway. A bad signature no longer prevents a due rotation, and the check after that still decides.
  After a rotation or a trial restore on the empty cluster, `backup` and `export` fail until `cluster wait`, which their error names.
- **Cost:** to start again from a used directory without a restore, the operator runs `cluster rotate-key`, or `cluster wait` after the first invitation.
- **Test:** `TestWaitOnCoordinatorsWithoutTheirDisksLeavesTheClusterUsable`.
