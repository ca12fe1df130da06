# The round in which a server is lost

**Problem.** That round took up to 1.30 times the median, against a goal of 1.25, and those faults had
[missed the peak](round-benchmarks.md#lost-servers). `BenchmarkLostServer` now sends SIGSTOP when 200 uploads are in flight, about 1 s
before the round's target time. The loss of the leader then cost more than had been reported.

| Build | Leader | Follower | Aggregator | Retried requests |
| --- | --- | --- | --- | --- |
| Before, one run | 22.1 s (1.55) | 16.5 s* | | 1,957 |
| Uploads kept through an election (`91169ed`) and the chunked decoder, one run | 16.5 s (1.15) | 15.7 s* | 16.2 s* | 534 |
| And the two other changes, three runs | 16.0 to 16.1 s | 16.0 to 16.1 s | 15.8 to 15.9 s | 484 to 524 |

*In a round that is planned up to 1 s shorter. The host of the first two rows was busier, so the last row does not isolate its changes.

- **Followers refused the uploads that they were replicating** when the leader changed. Their members sent 1.6 MB again, and half
  of them first waited 2 s for the lost replica. A follower now waits for the new leader and submits the same bytes once more.
  This was the largest part. A replica that is cut off still refuses, because its read barrier fails.
- **Members never returned to a recovered replica.** After one restart two thirds of them used the same replica, and a rolling upgrade
  would have put all on one. A client now probes its initial replica after every fourth view, in the background.
- **Bursts of validations delayed Raft.** In the first two rows the elections took about 4 and 2 s, and once a follower lost a live
  leader. With [a limit on validations](server-cpu.md#end-to-end) and evenly spread members, elections took 1.1 s, and the three runs had no
  needless one. No election timeout changed.

## What remains

- With a coordinator, 1.4 s of the extra 1.7 s is the wait for the reserved slots of its members, who notice the silence after 2 s and
  upload again. The election ends within that wait. Ending it sooner would weaken the inclusion guarantee.
- With an aggregator, the merge takes 0.93 s: the leader sends its range of all 240 updates to the others.
- Not measured: a leader that is lost between the close and the publication, and these changes on separate machines.
