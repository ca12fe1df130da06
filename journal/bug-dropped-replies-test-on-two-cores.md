# `TestLeaderDiesAfterCommitBeforeReply` timed out on two cores

- **Found by** `make test` on two cores, and again in 1 of 6 repetitions on two shared cores.
- **Shown:** fewer than 60 of 400 updates were saved in two minutes, also while the cluster was healthy.
- **Cause:** the test. It dropped every reply to the members, and after a failed attempt a member uploads only to a replica that has answered with a view.
  So each member had one attempt of 2 s, which a starved cluster missed. With replication held for the first 8 s, the old test fails and the new one passes.
- **Fix:** views on new connections pass, as they already did for the agent in `TestAcknowledgementLostOnSlowLink`. The members, the limits and the assertions are unchanged, including that no upload gets a reply.
- **Measured** on two shared cores, beside another test with 400 members and two fault schedules: the old test passed none of four runs, and none of three on 0.6.0. The new one passed three of three. Alone it passed 15 of 15.
- **Wrong guess:** that retries overloaded the coordinators.
