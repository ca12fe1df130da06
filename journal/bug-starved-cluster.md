# Starved coordinators lose their leader (open)

**Found by** the developers, in a [fault test](fault-testing.md) on an overloaded machine.

**Symptom.** `TestLeaderDiesAfterCommitBeforeReply` ran with its 400 members on two cores beside 100 busy loops. The term reached 18, and an upload had no reply for two minutes. That was one run.

**Cause.** The election, stream and lease timeouts are fixed at 1, 2 and 3 s. A starved process still gets its ticks, but serves its connections only every few seconds.

**Failed attempt.** A build with the election, stream and reachability timeouts about ten times as long bounds what adaptive timeouts could gain. In one run the term still reached 12, and an upload again had no reply
for two minutes. The lease and the request timeouts were unchanged. The lease cannot adapt, because `cluster revoke` must know when it ends.

**Second attempt.** Three coordinators shared one core with 100 busy loops, while `bench` ran 400 members on another, and the leader was restarted after a quarter of 100 to 110 s.
With 30 loops the cluster elected a leader and saved 184 to 227 of 240 updates in each round. With 100, the logs showed the replicas' streams timing out before they connected:
a peer's handshake queues behind those of the reconnecting members for longer than the stream timeout, and each retry starts at the end of that queue.

| Build | Leader after the restart | Updates published after the restart |
| --- | --- | --- |
| Unchanged, 2 runs | None | 0 |
| A stream timeout does not cancel handshakes in progress | Elected, then lost | 0 |
| Also, peers bypass the [handshake limit](handshake-limit.md), recognized by a source address of their own | Kept | 24 |
| Also, election, stream and reachability timeouts 5 to 10 times as long | Kept | 33 |

Each changed build ran once, and none was kept. Priority for peers keeps the leader, but two of three rounds were still empty. It also needs a separate port,
because a server cannot authenticate a peer before the handshake. A fix probably needs that port, and members that reconnect more slowly.

**Test.** `TestStarvedClusterKeepsItsLeader` delivers all messages in bursts on the virtual clock, and is expected to fail.
