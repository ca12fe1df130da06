# Rounds stop while the last coordinator of the earlier release cannot lead (open)

- **Found by** an independent model that tested the rolling upgrade.
- **Symptom:** two of three coordinators were upgraded, and the third had a full disk. No version came for 72 s. `status` advised to upgrade it, which ends the pause.
- **Cause:** its answer forbids the upgrade of the state, and only it could run rounds.
- **Not changed:** the upgrade cannot be undone, and stops that coordinator. It needs the operator, who is in the middle of the procedure, to stop or upgrade it. The guide says so.
- **Test:** `TestRoundsContinueIfTheLastCoordinatorOfTheEarlierReleaseHasAFullDisk`, expected to fail.
