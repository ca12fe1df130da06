# Replaced runs filled the disks

- **Found by** an independent model that tested the limits.
- **Shown:** with 4M parameters, 1 GiB was full after 25 to 28 replaced runs, and no command freed it.
- **Cause:** a replaced run kept its checkpoints and deltas forever.
- **Fix:** four replaced production runs and four replaced experiments keep their weights, so experiments never displace a production result. Each further replacement deletes those of the one that was replaced first, with an audit record. It deletes only one, so that an upgraded cluster does not lose many at once.
- **Test:** `TestOnlyTheRunsThatWereReplacedLastKeepTheirWeights`.
