# An earlier run of 0.1.0 or 0.2.0 exported its clearly worse last version

**Found by** an independent model that tested the operator's commands.

**How it showed.** After the upgrade, `export --run` of a run that a later one had followed wrote the last version instead of the best.

**Cause.** Those releases did not store that the last version was worse, and the upgrade derived it only for the newest run.

**Fix.** It derives it for the other runs too, and records the best version as their result. A cluster that has passed through 0.3.0 or 0.4.0 keeps the result that those gave.

**Test.** `TestArchivedRunOfTheFirstReleasesDeliversItsBestVersionIfTheLastIsClearlyWorse`.
