# A task's `gain` omitted the annealing

**Found by** an independent model that tested the member agent through its socket.

**How it showed.** Every task stated 4, while the applied factor fell to 0.67.

**Cause.** The task copied the plan's gain.

**Fix.** It states the product.

**Test.** `TestTaskStatesTheGainThatIsApplied`.
