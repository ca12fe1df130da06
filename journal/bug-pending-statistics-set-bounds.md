# A minority set the bounds with the statistics of unsaved updates

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** Four of ten members sent empty updates with a magnitude of 100 in round 1, and `norm_bound` rose 2,900-fold.

**Cause.** The median of the reports was kept near the whole roster's only directly after the first trained round.

**Fix.** That limit applies in every round, and the condition is deleted. The assumed value now includes the annealing, because it can stay in force
for a whole run. The wider first bounds last until a majority has reported. The same members now move the bound by a factor of 2.

**Cost.** While half of the roster has never sent an update, the step and the bounds stay within a factor of 2 of the assumed ones. The members that train cannot be
told from a hostile minority. The operator can suspend those that never start.

**Test.** `TestNoMinorityMovesTheStepOrABoundByMoreThanAFactorOfTwo`.
