# A leader that lacked the new signing key stalled every run

- **Found by** an independent model that tested the cluster under faults.
- **Shown:** the leader could not write `signing-keys/`. `cluster rotate-key` succeeded with the two followers, and no further version came until the leader was stopped.
- **Cause:** a rotation needs any majority, and nothing made a leader without the key resign. Its log did not name the failed write either.
- **Fix:** after 3 s it transfers its role to a peer that does not report the same lack. If all report it, it stays, so that `cluster rotate-key` finds a stable leader. The log has the peers' errors.
- **Tests:** `TestRoundsContinueIfTheLeaderCannotStoreTheNewSigningKey` and `TestLeaderKeepsItsRoleIfNoCoordinatorHasTheSigningKey`.
