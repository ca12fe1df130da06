# `run update` lowered the derived `minimum_updates`

**Found by** three independent models, which tested rounds, a record of requests and the operator's commands.

**How it showed.** With 20 members, `--set minimum_updates=4` was accepted, and versions became sums of four updates instead of six.

**Cause.** The check compared the settings, and took the derived one for 4.

**Fix.** It also compares what both settings give for the run's members, which covers `quorum_percent`.

An independent model that checked this fix found that the refusal of a lower `quorum_percent` advised a new run. It now names the `minimum_updates` to set with it.

**Test.** `TestNoUpdateLowersTheDerivedMinimumOrRaisesItAboveTheRoster`.
