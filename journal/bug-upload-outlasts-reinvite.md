# An upload of a replaced key was saved after the new enrolment

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** The end of an upload arrived after `--reinvite` and `member join`, and the version listed it.

**Cause.** The key was checked when the request began. Withdrawals, evaluations and state marks had the same gap.

**Fix.** Every command of a member's request carries the key that authenticated it, and has no effect unless that key is still valid. Refusals are
logged regardless.

**Test.** `TestARequestInFlightHasNoEffectOnceItsKeyIsReplaced`.
