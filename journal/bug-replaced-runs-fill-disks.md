# Replaced runs filled the disks

- **Found by** an independent model that tested the limits.
- **Shown:** with 4M parameters, 1 GiB was full after 25 to 28 replaced runs, and no command freed it.
- **Cause:** a replaced run kept its checkpoints and deltas forever.
- **Fix:** `run delete-weights` deletes the weights of a replaced run. Of the replaced experiments whose result and best version are their start, only the last four keep theirs. The first fix applied that limit to all runs, and so [deleted results](bug-untrained-runs-delete-result.md).
- **Test:** `TestOnlyTheDisposableRunsThatWereReplacedLastKeepTheirWeights`.
