# The model card of an old run claimed a vote

**Found by** an independent model that tested the operator's tools.

**How it showed.** The card of a run that nobody had evaluated under 0.5.0 said that most members had measured it.

**Cause.** A converted result could not be told from a voted one.

**Fix.** An unconfirmed result is undecided after the conversion. A replaced run has no scores left, so its result is marked `is_inherited`, which the card, `export` and `status` state.

**Test.** `TestResultOfAnEarlierReleaseIsKeptOnlyIfItsStoredScoresConfirmIt`.
