# `verify` took a version's scale and step on trust

**Found by** the model that fixed [a scale of 0](bug-verify-passes-discarded-round.md).

**How it showed.** A signed version with a scale of 1e-12, or a thousandth of its step, passed.

**Cause.** The manifest lacked the quorum, on which the scale depends, and no member kept the step for which it had built an update.

**Fix.** A manifest states its quorum, and `verify` recomputes the scale of each version whose delta it has. Once one manifest has a quorum, every later one must.
The member's ledger keeps the step, delta bound and quorum with each saved update. `verify --directory` compares them, and so does the agent before a record expires.
`verify` prints how many versions each check covered.

**Rejected.** Deriving the step from the norm in the update's header: a hostile member could then make an honest run fail. Signing the step in the header would let an auditor
check it without a member, but coordinators of 0.4.0 refuse another header.

**Limits.** The roster's weight is the operator's statement, like the roster. An operator can announce a small `delta_bound`, as it can any setting.

**Cost.** About 70 bytes per manifest and 150 per saved update in the ledger. `verify` decodes each delta once more.

**Test.** `TestWrongScaleOrStepIsDetected`, `TestVerifyChecksTheScalesAndStepsOfARealRun`, `TestExpiredTermsAreRetainedIfTheManifestContradictsThem`.
