# Replaced runs filled the disks

- **Found by** an independent model that tested the limits.
- **Shown:** with 4M parameters, 1 GiB was full after 25 to 28 replaced runs, and no command freed it.
- **Cause:** a replaced run kept its checkpoints and deltas forever.
- **Fix:** `run delete-weights` deletes the weights of a replaced run, also on full disks: after 0.6.0 had used 61 of 64 MiB, deleting four left 28 MiB. Automatic limits [deleted trained weights](bug-untrained-runs-delete-result.md).
- **Test:** `TestOnlyTheOperatorDeletesTheWeightsOfAReplacedRun`.
