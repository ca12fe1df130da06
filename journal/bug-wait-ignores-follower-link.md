# `cluster wait` passed although two followers could not reach each other

**Found by** an independent model that tested the operator's commands.

**How it showed.** With three coordinators and that link blocked, `cluster wait` exited with 0. Stopping the leader then cost the quorum. Nothing was lost.

**Cause.** The command checked the links from the operator to each replica, and from each replica to the leader.

**Fix.** It requests the status from every replica, which asks each of its peers, and names the link that fails.

**Cost.** One more request per replica and check. `cluster restart` now stops at such a link too. `status` still shows the links of one replica.

**Test.** `TestWaitFailsWhileTwoFollowersCannotReachEachOther`.
