# Damage that differed between members was delivered

**Found by** an independent model that tested the coordinators.

**How it showed.** Seven members' losses rose by 0.15 to 3.9 without a warning, while equal rises of 0.15 paused the run.

**Cause.** The spread of the rises was taken for their noise.

**Fix.** The [new rule](result-votes.md) takes each member's noise from its own reports.

**Test.** `TestRisesOfDifferentSizesAreARegression`.
