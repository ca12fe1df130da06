# A coordinator of an earlier release dropped the settings of a new run

**Found by** an independent model that tested the operator's commands.

**How it showed.** During a rolling upgrade from 0.1.0, `run create --set privacy.epsilon=8` succeeded and created a run without privacy.

**Cause.** Only an upgraded coordinator checked the releases, and an old one ignores unknown fields.

**Fix.** `run create`, `run update` and `cluster restore` answer `conflict` if the replica that would receive them lacks the route of the [command
count](bug-late-command-undoes-later-command.md).

**Test.** `TestSettingsAreNotSentToACoordinatorOfAnEarlierRelease`.
