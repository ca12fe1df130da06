# An upgraded leader pauses the rounds of a rolling upgrade (open)

- **Found by** CI, once: `test_released_trainers_learn_through_a_rolling_upgrade` saw no version for 240 s.
- **Symptom:** the second coordinator stopped, and transferred its role to the first, which was upgraded already. The third still ran the earlier release.
- **Cause, by reading:** an upgraded coordinator serves nothing until all are upgraded, and does not give up the leadership meanwhile. The changelog allows that pause, but the test expects progress after each node.
- **Fix to try:** while it awaits the upgrade, a leader transfers its role to a follower of the earlier release. `TransferLeadership` cannot name a successor yet, so two upgraded replicas could alternate.
