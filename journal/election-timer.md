# Election timer and leader health

## Problem

The pause after losing any node must stay under 3 s, without needless elections on a busy machine or with 80 ms round trips.
Raft's timer waits between one and two timeouts, and as long again after a split vote: up to 4 s with a timeout of 1 s. It also
draws from `crypto/rand`, so a simulation could not be replayed.

## Decision

Only the leader calls `Tick`. Followers count 1 s of silence themselves, call `ForgetLeader`, and campaign 0.25 s apart in the
order of their IDs. Ticks that a starved process misses are not counted. The figures are virtual time to the next commit, median
and maximum of 60 seeds with 80 ms round trips.

| Change | Before | After |
| --- | --- | --- |
| A closed connection to the leader leaves 0.3 s of the timeout | 1.63 s, 1.80 s (as for a silent leader) | 0.83 s, 1.10 s |
| A leader that can send but not receive steps down after 1 s; Raft's check takes 1 to 2 s, and its heartbeats block the election meanwhile | 2.70 s, 2.92 s | 2.02 s, 2.18 s |
| That leader also tells the followers, which campaign at once | 2.02 s, 2.18 s | 1.71 s, 1.87 s |
| A follower that rejects a pre-vote takes the candidate's turn | 1.65 s, 1.80 s | identical; removed |

The one-way case showed up first on real processes, as a pause of 2.2 s where a paused leader cost 1.1 s.

A wrong guess: a maximum of 2.03 s for a silent leader looked like a lost turn in the election, which led to the last row. The
cause was the simulation, which did not pin a submitted blob as `Submit` does.

## A follower that the leader cannot hear

A fault test cut the connections towards one follower. It still received heartbeats, so it kept its leader, while its proposals
waited for the coordinator's 30 s timeout: a pause of 29 s for its members. The leader's health message now says whether it hears
the receiver, and both lanes of a peer end together. The same fault then cost 0.5 s.

## Slow and hung disks

Every command waits for the leader's copy of its blobs. Proposing before that fsync would not help much, because Raft applies
only entries that are on the local disk. So the leader hands over when its fastest of nine log writes is 4 times slower than a
follower's. In the simulation, with a leader whose writes take 0.25 to 0.5 s, commands then take under 50 ms from every replica,
the slow one included, because the leader returns the result.

That rule missed a disk that hangs: no write finished, so there was no sample, and the heartbeats kept the cluster waiting for
ever. Now a waiting proposal starts an empty log write, and its age counts. The followers then time an empty write too, so that
a stall of a shared disk does not move the leadership in circles.

## Idle cost

With heartbeats, health messages and keepalives every 100 ms, an idle replica used 28 to 31 ms of CPU per second on a busy
32-core machine. At 200, 250 and 500 ms it uses 16 ms, and the failover times are the same.
