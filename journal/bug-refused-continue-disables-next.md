# After a refused `run continue`, the next one reported success and did nothing

**Found by** an independent model that checked the fix for a repeated `run continue`. No release has the bug.

**How it showed.** `run continue --run FIRST` was refused while the second run was active. The next `run continue` reported the second run as created, and neither stopped nor continued it.
The refusal also advised the command that had just been refused.

**Cause.** The record of an unconfirmed continuation was written before any check. A repeat with `--run`, which the error advises, did not read it.

**Fix.** A newer active run is refused before the record is written. A repeat that names the continued run reports its unconfirmed successor.

**Test.** `TestRefusedContinueDoesNotAffectTheNextCommand`, `TestRepeatedContinueWithRunFlagReportsTheCreatedRun`.
