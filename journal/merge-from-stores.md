# Merging from the stores

**Problem.** The leader read every payload and pushed a slice of it to each aggregator. At 400 x 400M that is 3.8 GB a round through one link, or 30 s at 1 Gbit/s.
The screening then read them all again, one after the other.

## Roofline

| Per round, at 1 Gbit/s and 80 ms | 400 x 40M, 4 aggregators | 400 x 400M, 27 | 4,000 x 40M, 27 |
| --- | --- | --- | --- |
| Slices into one aggregator, while the round is open | 78 MB, 0.6 s | 141 MB, 1.1 s | 116 MB, 0.9 s |
| Digests out of the leader | 0.2 MB | 1.1 MB | 11 MB |
| Sums into the leader | 5 MB | 50 MB | 7 MB |
| From the close to the sums: one round trip and their transfer | 0.12 s | 0.48 s | 0.14 s |

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Sessions | A request per batch needs a session table, ids, eviction and a detection of repeated requests, and a separate heartbeat to tell busy from paused | One full-duplex request per aggregator and round. The session is the request, a broken connection is its loss, and the response carries the progress |
| Reading | Byte ranges need two round trips, for the lengths and then the segments. One request per store and batch needs regrouping for each fallback | The store cuts the slice, which is itself a valid payload. At first one request per update; now [batches](#batched-slices) |
| A slow store | A timeout is either long or cancels good reads | The next store is asked after three times the typical duration, and the loser is asked last for 30 s |
| Integrity of a slice | A digest per partition would add 100 kB to each log entry at 400M | The store verifies its file, and the checksum covers the rest |
| Balance | The segments' sizes need no extra request, but a dense segment has fewer bits per entry | The store counts the entries of 7 to 15 updates, as the leader did |

## Batched slices

With 4,000 members and 27 stores, one request per update and aggregator made 65,000 a round, and 64 slices in flight were only 4 MB. The feared regrouping is not needed: a member has the same store index in every
replica, so nine sets of stores cover all payloads, and one hedged request reads a batch's payloads of one set, up to 2 MiB. A store omits what it lacks, and the rest is asked for again.
By calculation that leaves 8,000 requests. Pushing slices with the copies was rejected: the ranges are chosen after the first updates, and stale updates would be pushed too.

## Failures

- **Late.** A session is late if it has failed, or if its silence exceeds 0.6 s or the age of its oldest unmerged update 1 s, plus twice the median of the other sessions.
  So a load that slows all sessions, or the leader, duplicates nothing. Only 3 s of silence and 10 s without progress are late whatever the others do. The check runs while the round is open,
  so most replacements end before the close. The late session keeps running, and the first result of each partition wins.
- **Replacement.** The partitions are divided among the aggregators that have not had them and are not half-way to late themselves, as the rest of a lost region is. The leader is the last choice,
  and hands its partitions on when it lags and an aggregator is back.
- **Cascades.** In the first version, a lost lease or a refused read ended a session, a replacement had the same timeouts, and 3 s without progress sufficed. On a starved host, one round then had over 20 reassignments in 10 s.
  Now a session waits for its lease, reads are repeated for 3 s, and each replacement has four times its predecessor's lag timeout.
- **Flapping.** From its second late merge on, an aggregator gets nothing for 15 s, doubling up to 4 minutes. That is ignored if it affects most of three or more.
- **Wrong.** Only the total checksum is recorded. On a mismatch, each range moves to the next aggregator, and then only the partitions with two different results move again, divided among all.
  The leader used to merge range after range itself, which would now take up to 30 s. An aggregator with a wrong result is excluded for an hour or until it restarts.
- **A wrong store.** If all partitions are confirmed and the total is still wrong, or a slice is malformed, the leader merges whole payloads that it compares with their digests, and publishes that.
  It cannot tell which store lied, so the aggregators that read from it are excluded.

## Measurements

One run each, with 40 members, 4M parameters, four aggregators, 80 ms between regions, and a host whose cores were all busy. The roofline of the merge is about 0.09 s there.

| From the close to the encoded sums, at 1 Gbit/s | Rounds 3 to 8 |
| --- | --- |
| The screening shares the sessions' connections | 0.15 to 0.36 s |
| It has its own | 0.13 to 0.17 s |

A hedged request that is canceled closes its connection. The next session then began in slow start, which cost 0.2 s. A new leader's first two merges still pay that.

| One aggregator, at 100 Mbit/s and in rounds of 2 to 3 s | Killed | Paused | Link at 1/20 | CPU at 1/10 |
| --- | --- | --- | --- | --- |
| Longest round over the healthy median | 1.06 | 2.51 | 2.13 | 1.51 |
| Time added | 0.2 s | 3.0 s | 2.9 s | 1.6 s |

The members' timeout for a cache and the leader's for a session add up. Neither shrinks with the round, so only rounds above 6 s stay within 1.5 (calculated).

## Screening

The sample is 5% of an update at 40M, so reading only slices would still take 156 MB through the leader at 4,000 members. A sketch cannot replace it: two updates share about 800 of 500,000 indices,
and a count sketch needs about as many buckets as indices to resolve that. So the aggregators compute the 64 z-scores and the repetition sketches, about 2 kB per update, and the leader keeps the
history and the rules. The z-scores and sketches have the same definitions, and the detection tests pass with their seeds unchanged.

An aggregator could otherwise get any member limited. A spot check misses a lie about one member 255 times in 256, so two aggregators measure each group of 256 updates and must agree.

| Comparing one update with 64 references, one core of a busy machine | 21,000 sampled entries | 131,000, all shared |
| --- | --- | --- |
| Before: flat bitmaps, after decoding and sorting the sample | | 8.6 ms |
| Bitmaps per partition | 4.6 ms | 6.5 ms |
| One bit per reference at each index, and a loop over the set bits | | 17 ms |
| The same, counting eight bits per addition, for each entry | | 15 ms |
| The same, with the loads and the counting in separate loops (chosen) | 2.9 ms | |

The second column is an unrealistic case that the benchmark had; it misled the first comparison.

Counting 15 words in 4-bit fields before the bytes took `BenchmarkScoreRoundOf240Updates` from 285, 388 and 416 ms to 221, 232 and 256 ms (alternately, on a busy core).
