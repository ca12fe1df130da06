# A deleted version became the result

**Found by** an independent model that tested the coordinators.

**How it showed.** After `run update` raised `version_retention`, late reports made a deleted version the best, and `export` failed.

**Cause.** The window for reports followed the current setting.

**Fix.** The oldest open version is stored, and never falls.

**Test.** `TestLongerRetentionDoesNotReopenDeletedVersions`.
