# `run create` accepted an epsilon that every trainer refuses

**Found by** an independent model that tested members' trainers, from the code.

**How it showed.** `privacy.epsilon=0.008` passed validation, although the accounting gives 0.008003 at the default delta even for infinite noise.

**Cause.** Only the trainer knew that bound.

**Fix.** The run's settings have the same bound, and the error states it.

**Test.** `TestEpsilonThatNoNoiseMeetsIsRefused`.
