# `export --force` kept the replaced adapter's settings

**Found by** an independent model that tested the operator's commands.

**How it showed.** A run that started from the export had another adapter's objective.

**Cause.** `sparsemerge.json` was not removed if the run had none.

**Fix.** It is removed. The old `training.json` is removed first, so an interrupted export has no wrong label.

**Test.** `TestForcedExportRemovesTheSettingsOfTheReplacedAdapter`.
