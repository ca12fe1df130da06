# A restore lifted a reinstated exclusion

**Found by** an independent model that tested the member's agent. A pattern was lifted, backed up, and reinstated in the same line. The restored directory trained without it.

**Cause.** The mark's tag covered the lines' patterns, but not which were lifted.

**Fix.** The tag's second half covers the lifted ones. A restored file passes if it lifts the same patterns or none. A tag of only the active patterns would have refused a stricter file, and every tag of 0.6.0 without a lifted line stays valid.

**Tests.** `TestRestoredDirectoryDoesNotLiftAPatternThatWasAddedAgain`.
