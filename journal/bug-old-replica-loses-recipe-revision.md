# A coordinator of 0.3.0 lost its step-size control in a rolling upgrade

**Found by** an independent model that tested the operator's commands.

**How it showed.** It installed an upgraded peer's snapshot, became the leader, and planned rounds as for a run of 0.1.0.

**Cause.** Later releases did not read `recipe.revision`, and dropped it from the state.

**Fix.** The state keeps the field. The recorded digests of the replay test omit it, so that test removes it before it compares them.

**Test.** `TestSnapshotKeepsTheRecipeRevisionForReplicasOfEarlierReleases`.
