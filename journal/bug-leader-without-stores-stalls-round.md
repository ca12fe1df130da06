# A leader that could not reach the stores kept its role

- **Found by** an independent model that tested the stores.
- **Shown:** a closed round waited 64 s, and `status` advised removing healthy aggregators.
- **Cause:** only the leader's view decided which stores were available.
- **Fix:** each coordinator reports how many stores send it heartbeats. A leader that reaches none transfers its role if a follower reaches several, at most once a minute. A comparison of the counts was rejected, because overload would then cause elections; so a leader that reaches only some stores still leads.
- **Second cause:** the round still waited 16 s. The new leader's job had a directory in which every store was unavailable, so for 10 s a read asked only the coordinators, and the former leader was silent. A read without an available named store now asks all sources from the start. The round waits 6 s, until the leader resigns.
- **Tests:** `TestLeaderResignsOnlyIfAnotherCoordinatorReachesTheStoresThatItDoesNot`, `TestSilentCoordinatorDoesNotDelayAReadFromAStoreMarkedUnavailable`.
