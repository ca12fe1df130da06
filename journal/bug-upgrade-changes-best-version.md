# An upgrade lost a run's best version, or its tolerance

**Found by** an independent model that tested the operator's commands.

**How it showed.** After an upgrade from 0.1.0, a worse version became the best and the best was deleted. After one from 0.3.0, a rise of 0.1% counted
as clearly worse.

**Cause.** The upgraded trend had no references, or no median improvement.

**Fix.** The upgrade [derives each member's baseline](result-votes.md), from which its tolerance follows.

**Test.** `TestUpgradeKeepsTheBestVersionAndTheDamage`.
