# `minimum_updates` could rise above the members that may train

**Found by** an independent model that tested the operator's commands.

**How it showed.** With three active members and a suspended one, `minimum_updates=4` was accepted. No round opened, and it could not be lowered.

**Cause.** The limit counted the operator's suspensions, which may be permanent.

**Fix.** The request handler refuses that value. The replicated command is unchanged, so stored logs replay as before.

**Test.** `TestMinimumCannotRiseAboveTheMembersThatAreNotSuspended`.
