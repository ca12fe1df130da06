# From the sums to the first byte of a preview

**Problem.** The time from a round's close to the first byte of its preview adds to every member's staleness. The budget is 0.5 s at 40M parameters and 2 s at 400M, with
8 cores, 1 Gbit/s and 80 ms.

## Roofline

| Calculated, with a period of 4 | 40M | 400M | 1B |
| --- | --- | --- | --- |
| [The sums reach the leader](merge-from-stores.md) | 0.12 s | 0.5 s | 1.1 s |
| Encoding the delta | 0.02 s | 0.17 s | 0.4 s |
| Weights, both digests and the preview, during the delta's transfer | (0.07 s) | (0.65 s) | (1.6 s) |
| Delta and preview to two followers, two round trips and an fsync | 0.3 s | 1.4 s | 3.3 s |
| The view, and a request to a cache that is filling | 0.25 s | 0.3 s | 0.3 s |
| **Sum** | **0.7 s** | **2.4 s** | **5.1 s** |

So this design misses both budgets. The leader holds the weights and the sums, 8 bytes per parameter, and a keyframe of about 0.75 while it is written. A follower has no sums.

| `BenchmarkPreview`, 400M parameters, 8 threads on a busy host, one run | CPU seconds |
| --- | --- |
| Encode the delta | 1.3 |
| Add the sums and hash the weights | 1.7 |
| The same pass with the preview, its digest and its difference | 5.2 |
| A follower applies the delta; a member applies the difference | 2.6; 2.8 |
| A keyframe, and each of its two differences, on every replica once in four rounds | 5.2; 5.0 |
| The compressed checkpoint, twice in a run | 8.2 |

Each of these runs on all cores. The SHA-256 of a blob is serial. Checkpoints and keyframes hold the weights' lock only while they are written, right after a publication, and not during their fsync.

## Changes

- **One pass.** The leader used to encode the delta and decode it again. It now reads each stripe once for the weights, the previous preview, the new one and both digests, and skips the levels of unchanged stripes.
- **The excerpt in the view** saves a round trip and a barrier. With 12 members, 1M parameters and three alternating runs, the first byte came after 0.98, 1.02 and 0.94 s before, and
  after 0.62, 0.64 and 0.65 s with it. It also removed the request whose delay showed a member that its replica lags. A view after a slow barrier therefore has no excerpt.
- **The size in an offer** lets all ranges of a blob above 2 MiB start at once, a round trip sooner. It was not measured by itself.
- **A delta of 16 MiB or more goes only to a majority** before its entry, so one follower has the leader's whole link. With 60 members and 400M parameters, one run each, the commit took 1.25, 1.43, 1.13 and 1.32 s before,
  and 1.24, 0.91, 0.95, 1.73 and 0.91 s after. The median time from the close to the version stayed at 2.8 s, so the gain is not established.

With 24 members and 40M parameters on a busy host, the leader took 0.2 to 0.28 s from the sums to the manifest and 0.21 to 0.27 s to commit it in most rounds, after a merge of 0.16 to 0.9 s.
The median first byte came after 1.7 s. A run with 400M parameters starved on that host, so those figures are only calculated.

**Later,** [measurements on 30 machines](where-a-round-goes.md#each-change) replaced two of these changes. Followers relay the ranges of a blob of 16 MiB or more, so the leader sends it once and both get it.
The weights are hashed in a second pass, while the preview is on its way. Caches fill during the commit, without a second long poll.

## Options that were not built at first

| Option | Gain at 40M; 400M (calculated) | Cost |
| --- | --- | --- |
| Commit the delta in a later entry | 0.05 s; 0.15 s, because the leader's computation is then exposed | A published version without its delta. A new leader must merge again and get the same bytes on any machine and release, and backups must wait |
| Followers relay half of the ranges to each other | none; 0.25 s | Partial blobs in the transport, and a hedge for a slow follower |
| Followers derive the preview | none; none | They need the delta first, and then compute for longer than the transfer takes |
| Stream partitions as they are merged | none; at most 0.17 s | The scale and the grid need the norm of all sums, and a block of the delta spans all partitions |
| Caches serve the preview before the commit, to requests that wait for it | 0.3 s; 0.7 s | Content that no manifest names yet, and a second long poll per member. Only this meets both budgets |
| A digest per partition of the preview | none while the link is the limit | State on the leader and in each member |

The wrong guess was that the exact delta dominates. Its transfer mostly hides the leader's computation.

## The delta was sent twice

At 400M parameters, 2.1 s passed from the last sums to the version. The guess was the leader's computation. But that overlaps the delta's transfer, and **the transfer took twice its time.**

Three replicas on the emulated network (1 Gbit/s, 80 ms, packets of 9,000 bytes) showed it, with a blob of 72 MB and one of 14 MB 0.29 s later. The limit is 1.0 s until the commit: 86 MB and four round trips.
A relay's timeout included its own read from the leader, so the first large blob demoted it. From then on the leader sent everything twice, on 48 connections that overflowed its link's buffer.

| Median of five to seven publications after the first, on a busy host | Seconds | MB offered to the leader's link |
| --- | --- | --- |
| Before | 1.85 | 222 to 263 |
| No timeout for relays (not safe) | 1.43 | 117 to 137 |
| The same with half as many concurrent ranges; and with the small blob relayed too | 1.80; 1.36 | 109 to 125; 91 to 100 |
| The timeout starts with the follower's own range. One very late range excludes the relay for 30 s | 1.72 | 149 to 180 |
| **Ten late ranges in a row do; 12 ranges from the leader at a time; relays from 12 MiB** | 1.31 | 97 to 117 |
| The same with 8 ranges; with a timeout of 0.5 s instead of 0.25 s | 1.33; 1.39 | 95 to 110 |

The chosen variant by itself, alternately: 2.12, 1.86 and 1.84 s before, and 1.26, 1.40 and 1.40 s after. One blob of 400 MB and one of 80 took 7.5 and 5.5 s (one run).

A leader's first publication has cold connections, and takes about 2 s in every variant. It was what excluded the relay in the fourth row.

| Other changes, each by itself | Before | After |
| --- | --- | --- |
| Stripes without sums are tested, not rounded and rewritten: CPU seconds at 40M, three runs on an EPYC | 0.28, 0.28, 0.28 | 0.21, 0.21, 0.18 |
| One pass computes both digests | 0.29, 0.29, 0.28 | 0.26, 0.26, 0.25 |
| The delta is hashed while it is encoded: that stage at 400M on 8 cores, from a histogram | 0.20 s | 0.16 s |

Flushing a blob to the disk during its download (`31819174`, removed again) gained nothing that the noise shows: 1.54, 1.44 and 1.53 s without it, and 1.34, 1.44 and 1.55 s with it.
A slower disk might differ. One further run without it ended in a change of the leader on the overloaded host.

The whole stage was measured with 40 members, 400M parameters, six stores and `GOMAXPROCS=8`, on that network and in memory. The delta had 45 MB, where 400 members give 72.

| From the close to the version, seconds, rounds 2 to 5 of each run | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 0.6.0 | 2.7 to 3.8 | 2.5 to 3.3 | 2.2 to 3.5 |
| 0.7.0 with its pacing, without these changes; on another host, and ended early | 2.2, 2.7 | 2.9 | 2.2 to 2.4 |
| 0.7.0 | 1.7 to 2.0 | 1.9 to 2.0 | 1.9 to 2.3 |

**The goal of 1.5 s is missed,** and the versions still came every 6.6 to 6.8 s in both releases. The leader plans a round's length; why it did not shorten in five rounds was not isolated. The run with 400 members on 30 machines was not repeated.

**What stands in the way.** The 1.9 s are 0.6 s for the sums, 0.16 s for the delta's encoding, and 1.1 s for its replication, which hides the preview's 0.25 s and the digests' 0.3 s.
The leader's link carries the delta twice in series: inwards as sums, and outwards as a blob whose digest needs its last byte.

| Not built | Gain at 400 x 400M (calculated) | Cost |
| --- | --- | --- |
| The stores send their sums to all replicas, which each encode the delta | 0.6 to 0.8 s | A new protocol, and 4 bytes per parameter on each follower |
| Blocks are replicated before the delta has a digest | 0.3 s | Blobs without a name in the transport |
| Sums arrive in flat order, and are encoded as they come | at most 0.2 s | Every block needs the last store |
| The sums of the first 90% of the updates are sent before the close | 0.2 s, since the rest still has two thirds of the entropy | Two results per partition |
