# `member check` passed a restored directory with an outdated privacy ledger

**Found by** an independent model that tested the member's programs.

**How it showed.** After a restore without `state.db`, the check exited with 0 and said that the agent continues. The trainer then exited with 1. No privacy was lost.

**Cause.** The check compared the ledger and the exclusions only with the local state, and skipped that without one. Only the cluster's mark reveals a restore.

**Fix.** The comparison follows the view. It uses an in-memory copy of the state, or an empty state, that has adopted the cluster's mark, as the agent's will.

**Test.** `TestCheckComparesARestoredDirectoryWithTheMarkOfTheCluster`.
