# Agreeing updates could not end a weight limit

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** After 120 agreeing updates with `learning.decay=0`, a member still had a tenth of the weight.

**Cause.** The evidence of a limited member was at least its repetition, so only a negative one lowered it.

**Fix.** A limited member has the usual allowance for repetition, divided by ten like the repetition that its thinned updates show. The same member
has its full weight after 25 rounds. The shares that remain under attack were not measured again.

**Test.** `TestAgreeingUpdatesWithoutRepetitionEndAWeightLimit`.
