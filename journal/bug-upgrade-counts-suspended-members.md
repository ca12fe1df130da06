# An upgrade raised `minimum_updates` above the unsuspended members

**Found by** an independent model that tested the operator's commands, by reading.

**How it showed.** With three active and three suspended members, the upgrade of a run of 0.3.0 or earlier would derive a minimum of 4, which cannot be lowered.

**Cause.** The roster that justified the derived minimum included members that the operator had suspended.

**Fix.** The stored minimum stays unless enough members remain without those. An upgrade that 0.4.0 has made replays unchanged.

**Test.** `TestUpgradeKeepsAMinimumThatTheUnsuspendedMembersReach`.
