# Members that joined during an overshoot kept its verdict

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Seven members joined six during an overshoot. At version 30 everyone had their lowest loss, and `export` gave version 3.

**Cause.** A newcomer's deficit is estimated from the others' samples. Members that gain less could never make it up, and only a new best version cleared it.

**Fix.** Deficits do not apply to a version that most of the established members accept.

**Test.** `TestNewcomersDoNotKeepTheVerdictOfAnOvershoot`.
