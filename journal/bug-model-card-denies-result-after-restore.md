# After a restore, the model card denied a decided result

**Found by** an independent model that tested the operator's tools.

**How it showed.** The card said that the members had not selected the exported result.

**Cause.** It required the state `finished`, and a restore makes every run `restored`.

**Fix.** It accepts any ended run whose result is decided.

**Test.** `TestRestoreDeliversNoOtherVersionThanTheOriginalCluster`.
