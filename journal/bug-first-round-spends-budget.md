# Round 1 of a short private run spent half of the budget

**Found by** an independent model that tested learning with real trainers.

**How it showed.** A run of 40 s had over 30 rounds, and the first took 50% of the Rényi divergence.

**Cause.** Before any measurement, the leader counted rounds of the planned 60 s. A round with fixed steps can end much sooner.

**Fix.** Until one is measured, such a run is estimated at 64 rounds or more. That also fixes the budget's order, and members of 0.4.0.

**Cost.** A run that really has few rounds gets little from its first. Its order, chosen for 64 rounds, needs up to 11% more noise
(3 rounds, sample rate 0.16, epsilon 3), and none more in most of the 32 combinations that were computed.
A run with `local_steps` and a duration plans its first step size for 64 rounds too.

**Test.** `TestFirstRoundWithFixedStepsIsNoLargerAShareThanLaterOnes`.
