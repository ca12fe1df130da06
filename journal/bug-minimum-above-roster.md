# A mistyped `minimum_updates` halted a run for good

**Found by** an independent model that tested the core.

**How it showed.** `run update --set minimum_updates=40` was accepted with six members, and could not be lowered again.

**Cause.** Nothing compared the value with the roster.

**Fix.** Once an update is saved, a rise above the number of members is refused.

**Test.** `TestNoUpdateLowersTheDerivedMinimumOrRaisesItAboveTheRoster`.
