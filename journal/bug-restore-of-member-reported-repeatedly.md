# One restore of a member directory was reported up to three times

**Found by** an independent model that [checked 0.4.0 under faults](independent-check.md).

**How it showed.** Three `state_loss` records within a second.

**Cause.** A mark and an update that the agent had sent before the restore were committed after the restored agent's report. Each looked like a further restore.

**Fix.** If the state has accepted no delta since its last declared loss, and no mark has a later generation, it adopts that evidence without a report. The ledger's `lost` record then has `is_repeated`.
If it has accepted one, it discards that residual and reports again, because the evidence is then the same as that of a second restore.

**Rejected.** Ignoring every unknown update of the round in which the loss was declared: a second restore in that round could then send merged mass again.

**Test.** `TestOneRestoreIsReportedOnce`.
