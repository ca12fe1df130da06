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
