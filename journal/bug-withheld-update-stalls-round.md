# A round that needs a withheld update waits for its deadline

**Found by** a loaded run of the test of a changed web page, in which the only trainer logged "waiting for a round" for over 60 s.

**How it showed.** 80 edits of the page under load caused no stall. With the coordinator suspended for about a second around each edit, both runs stalled. So did one more loaded run of the unchanged test, whose rounds take about 0.2 s.

**Cause.** The edit fell between the agent's creation of an update and its receipt. The update is then withheld, and the agent gives no task until the round's
manifest shows whether it was saved. With one member, the round has no quorum and closes at its deadline, by default after 600 s. Training then continues.

**Not fixed.** The cluster may still save an upload that was cancelled. A second update for that round could then lose to the first, which the agent takes for the sign of a copied
member directory. A fix needs the agent to keep both digests, or the cluster to retract an upload; neither was built. Dropping an update whose upload has not begun would only narrow the window. Nothing is lost or sent, and a round whose quorum the others reach is not stalled.

**Test.** `test_withdrawal_after_a_delta_does_not_stall_the_round` is expected to fail.
