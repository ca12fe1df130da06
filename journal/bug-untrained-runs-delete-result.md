# Creating a run deleted the result of an older one

- **Found by** an independent model that tested the fix for replaced runs that filled the disks. No release had it.
- **Shown:** from the fifth replacement on, each `run create` or `run continue` deleted the weights of a replaced run without a message, also of one that 0.6.0 had stored. The cluster may hold the only copy.
- **Cause:** only the last four replaced runs kept their weights, to bound the disks.
- **Fix:** nothing but `run delete-weights` deletes them. A warning comes too late, and refusing the creation would stop scripts that continue a run daily while the disks still have space.
- **Cost:** replaced runs accumulate until the operator deletes them, as in 0.6.0.
- **Test:** `TestOnlyTheOperatorDeletesTheWeightsOfAReplacedRun`.
