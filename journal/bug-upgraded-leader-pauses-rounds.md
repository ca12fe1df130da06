# An upgraded leader paused the rounds of a rolling upgrade

- **Found by** CI, in about one run of ten: `test_released_trainers_learn_through_a_rolling_upgrade` saw no version for 240 s.
- **Symptom:** the second coordinator stopped, and transferred its role to the first, which was upgraded already. The third still ran the earlier release.
- **Cause:** an upgraded coordinator serves nothing until all are upgraded, and did not give up the leadership meanwhile.
- **Fix:** while it awaits the upgrade, a leader transfers its role to a follower of the earlier release. It names those followers, or two upgraded replicas could alternate.
- **Test:** `TestRoundsContinueAfterAnUpgradedCoordinatorIsElected`.
