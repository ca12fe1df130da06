# A version that only previews supported was delivered

**Found by** an independent model that tested the rounds.

**How it showed.** Half of the voters rejected the last version, and the nominee was delivered before anyone had confirmed it. It was damaged.

**Cause.** The nominee won unless half had already refuted it, so a missing score counted in its favour.

**Fix.** The best version needs its own majority of exact scores, and every voter is asked for it.

**Test.** `TestRejectionOfTheLastVersionDoesNotConfirmTheNominee`.
