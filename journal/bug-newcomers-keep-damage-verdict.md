# Members that joined during an overshoot kept its verdict

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Seven members joined six during an overshoot. At version 30 everyone had their lowest loss, and `export` gave version 3.

**Cause.** A newcomer's deficit is estimated from the others' samples. Members that gain less could never make it up, and only a new best version cleared it.

**Fix.** Deficits do not apply to a version that most of the established members accept.

The tester also read two opposite faults in the code, and both reproduced on the state machine. A newcomer that gains more than the others had no deficit, and confirmed
known damage; it now has the whole rise. A member whose sample changed twice in a row was compared with the base model alone; during known damage it must now reach the best version's median gain.

**Limit.** A member that changes its sample once during damage, to one that gains more, still has no deficit.

**Tests.** `TestNewcomersDoNotKeepTheVerdictOfAnOvershoot`, `TestNewcomersThatGainMoreDoNotConfirmKnownDamage` and `TestRepeatedSampleChangesDoNotClearKnownDamage`.
