# A leader that reached only some stores kept its role

- **Found by** the project's tests.
- **Shown:** it treated the other stores as lost, although a follower reached all of them.
- **Cause:** it resigned only if it reached none, and then to any follower.
- **Fix:** it resigns if a coordinator reaches two more, and only to those that reach the most. One store is not worth an election, because its replica covers for it.
  A store counts for the leader if it answers or sends heartbeats, so a leader that is only busy stays.
- **Test:** `TestLeaderResignsIfItLacksSeveralStoresThatAnotherCoordinatorReaches`.
