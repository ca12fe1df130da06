# Starved coordinators lose their leader (open)

**Found by** the developers, in a [fault test](fault-testing.md) on an overloaded machine.

**Symptom.** `TestLeaderDiesAfterCommitBeforeReply` ran with its 400 members on two cores beside 100 busy loops. The term reached 18, and an upload had no reply for two minutes. That was one run.

**Cause.** The election, stream and lease timeouts are fixed at 1, 2 and 3 s. A starved process still gets its ticks, but serves its connections only every few seconds.

**Failed attempt.** A build with the election, stream and reachability timeouts about ten times as long bounds what adaptive timeouts could gain. In one run the term still reached 12, and an upload again had no reply
for two minutes. The lease and the request timeouts were unchanged. The lease cannot adapt, because `cluster revoke` must know when it ends.

**Test.** `TestStarvedClusterKeepsItsLeader` delivers all messages in bursts on the virtual clock, and is expected to fail.
