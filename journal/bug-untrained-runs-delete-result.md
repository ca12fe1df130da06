# Creating a run deleted the result of an older one

- **Found by** an independent model that tested the fix for replaced runs that filled the disks. No release had it.
- **Shown:** from the fifth replacement on, each `run create` or `run continue` deleted the weights of a replaced run without a message, also of one that 0.6.0 had stored. The cluster may hold the only copy.
- **Cause:** the limit of four replaced runs did not distinguish results from disposable weights.
- **Fix:** the limit applies only to experiments that this release has created, and whose result and best version are version 0. Only `run delete-weights` deletes other weights. A warning comes too late, and refusing the creation would stop scripts that continue a run daily while the disks still have space.
- **Cost:** results accumulate until the operator deletes them.
- **Test:** `TestOnlyTheOperatorDeletesAResult`.
