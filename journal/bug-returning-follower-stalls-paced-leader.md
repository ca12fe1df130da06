# A follower that returned stopped a paced leader

- **Found by** an independent model that tested the servers' fixes.
- **Shown:** with `link_mbit = 20` and 60 reads a second, no version followed a pause of one follower for 10 s. The leader sent 111 MB on one connection, for a log of 0.4 MB.
- **Cause:** every read's heartbeat repeated a probe of 64 KiB, which the follower held until it had a blob. The log had [just got priority](bug-paced-log-stream-stalls-cluster.md), without a bound, so that blob never arrived.
- **Fix:** a held probe is repeated at 1 Mbit/s at most, and writes with priority take at most three quarters of the paced rate.
  After each of three pauses, versions were then at most 5 s apart, and the connection carried 3 MB in all.
- **Tests:** `TestReadsDoNotMultiplyTheProbesOfALaggingFollower` and `TestWritesWithPriorityAndOthersDoNotStarveEachOther`.
