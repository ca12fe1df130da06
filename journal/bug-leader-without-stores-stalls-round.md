# A leader that could not reach the stores kept its role

- **Found by** an independent model that tested the stores.
- **Shown:** a closed round waited 64 s, and `status` advised removing healthy aggregators.
- **Cause:** only the leader's view decided which stores were available.
- **Fix:** each coordinator reports how many stores send it heartbeats. A leader that reaches none transfers its role if a follower reaches several, at most once a minute. A comparison of the counts was rejected, because overload would then cause elections; so a leader that reaches only some stores still leads.
- **Test:** `TestLeaderResignsOnlyIfAnotherCoordinatorReachesTheStoresThatItDoesNot`.
