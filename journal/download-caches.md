# Downloads from the aggregators

**Problem.** Only coordinators served versions. With rounds of 14 s, 400 members need 1.4 Gbit/s on average, and 2,000 about 8
(calculated), from at most five machines that also take every upload.

| Question | Options | Choice |
| --- | --- | --- |
| Which machines | A new role needs its own provisioning, revocation and health. Raft learners would store every update. An outside HTTP cache cannot check a member's key | Aggregators, which already have all three and are idle while members download |
| Who is admitted | A copy of the roster, or a signed ticket, admits a revoked member until it expires, and lets a revoked aggregator go on serving | One request to a coordinator for each download. Its reply also lists what may be cached, so a member cannot evict the newest delta or read an update |
| Firewalls | A redirect, or a first attempt at the cache, costs a timeout whenever it is tried again | A probe in the background; no download waits for it |
| Which cache | At random, the busiest of 25 machines gets about a fifth more than the mean of 80 members (calculated). Aggregators alone would make one aggregator the limit of five coordinators | The member's id, modulo aggregators plus coordinators |
| A blob that is still arriving | Waiting for its end can double a download, because the fetch shares the coordinator's link with members | Readers follow the fetch. The last bytes are withheld if the digest is wrong |

A member that could not decode a delta closes the download before its digest is known. That counts as a failure of the cache too, or the
member would ask the same cache for ever. An aggregator's address must be in its certificate, because members now connect to it.

With 200 members, 2M parameters, three coordinators and four aggregators on one machine, each aggregator served 290 to 292 of the 2,000
downloads. Rounds took 7.2 s both before and after one aggregator was paused (one run).

## Filling from each other, and grants

**Problem.** At 400 x 400M, 27 caches fetched 22 MB each from the coordinators, which is 1.6 s of their three links. Each response also waited for a call to a coordinator,
and catch-up did not use the caches. The roofline of a fill is 22 MB at 1 Gbit/s plus two hops, about 0.3 s.

| Question | Options | Choice |
| --- | --- | --- |
| Topology | A chain has 27 hops, and one slow cache delays all after it. A tree halves its nodes' links. Both need an agreed order | A scatter: the chunks of 256 KiB belong to the caches in turn. Each link carries the blob once each way, and a slow cache delays 1/27 of it by 0.25 s |
| A faulty cache | With only the blob's digest, it would corrupt every other cache | A coordinator sends the chunks' digests |
| Memory | Whole blobs do not fit a bound: a checkpoint has 1.6 GB | Two LRU caches of chunks, so that a long download does not evict what other caches need |
| Grants | A signed token needs a clock, a revocation list, and new clients | The cache remembers a coordinator's answer under its lease. Held heartbeats bring a revision that changes when any key becomes invalid, and the command waits for the caches' confirmation |
| Coordinators | An equal share slows the leader although the caches suffice | Only the demand at `slowest_link_mbit` that exceeds the caches' links |
| A member on a slow link | It found every cache slow and ended on a coordinator | It leaves a cache only for one that may be twice as fast |

The first version tied the grants to the aggregator's lease, and a test under load got a download with a replaced key. It had four gaps: a follower read the revision before it had applied the command
(found last, by a recorded run with paused caches), the retry of a command changed nothing and did not wait, a coordinator waited only for the caches that had reached its own process, and any response of a majority renewed the lease, also one without the new revision.
Grants now need an applied heartbeat reply of *every* coordinator. While one is down, each download therefore costs a grant request. Grants that simply expire would cost that always, and 3 s for each revocation.

A member that rotates its key again and again makes the caches ask once per download again, as before.
With four caches, a preview of 0.2 MB and a busy host, a fill took 0.10 s in the median and 0.38 s at the 90th percentile (one run). 27 caches with 22 MB are not measured.

## Generating the load

One update of 40M parameters costs the load generator 0.26 CPU seconds, so 2,000 members need ten machines of 8 cores. Members that share
a few payloads would be cheap, but their sum would not have a real delta's size. A central checker would need all 1.9 GB of a round's updates.
So each generator checks its own members, and `verify` checks the sums of the last rounds.
