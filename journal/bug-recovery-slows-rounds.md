# On a slow link, a coordinator that catches up slows the rounds

- **Found by** an independent model that tested the servers: one pause of 32 s after a power loss during a recovery.
- **Shown:** `bench --stores 2 --server-mbit 20 --members 16 --parameters 4000000 --fault-kinds power_loss_during_recovery --fault-count 4 --seed 5`.
  In the fourth fault of one run, the intact coordinators had a leader 0.3 s after their start, but the next rounds took 22 and 30 s, against 2.5 s. The first delta, of 368 kB, needed 12.6 s to commit.
- **Cause:** the emptied coordinator fetches all blobs from the leader, on up to 64 connections, and the [pacer](pacing.md) gives each connection an equal turn. The follower reads the delta on one: 1/65 of 2.25 MB/s is 10.6 s.
  The effect grows with the number of retained blobs, and falls with the link's speed.
- **Tried and not kept:** 8 connections for blobs that were not offered. The faster rounds take the link from the recovery, during which the cluster survives no further fault. One run each, at the same time:

  | Seconds, by fault | Longest round | Until all have recovered |
  | --- | --- | --- |
  | 64 connections | 9, 14, 14, 21 | 49, 58, 79, 74 |
  | 8 connections | 10, 8, 9 | 77, 74, over 120 |

  The leader's link is the limit in both. With 64 connections, one recovery of another run also exceeded the 120 s that `bench` allows.
- **Open.** Fetching from the idle follower would use a second link, but then two senders overflow the receiver's, which nothing paces.
- **Test:** `TestPublicationGetsItsShareBesideARecovery` is expected to fail.
