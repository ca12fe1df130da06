# Disks that replaced runs had filled stayed full after the upgrade

- **Found by** an independent model that tested the fixes of the stores.
- **Shown:** replaced experiments of 0.6.0 filled 64 MiB. After the upgrade and the lowest retention, `run create` still did not end.
- **Cause:** only a creation deleted weights, and it needs space first.
- **Fix:** `run delete-weights` needs no blob, so it commits on full disks. The upgrade deletes nothing, because stored data must open whole.
- **Test:** `TestOnlyTheOperatorDeletesAResult`.
