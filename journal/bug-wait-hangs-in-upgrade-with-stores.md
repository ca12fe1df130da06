# `cluster wait` hung in a rolling upgrade with stores

**Found by** the first test that upgraded a cluster with stores, before any release had the bug.

**Cause.** An upgraded leader sends no assignment until its state is converted, which needs the last coordinator's restart.
The command waited for a restarted store's assignment first.

**Fix.** It does not judge the stores while a coordinator awaits the upgrade. The call after the last restart does.

**Test.** `TestOpenRoundOfFormat6OutlastsARollingUpgrade`.
