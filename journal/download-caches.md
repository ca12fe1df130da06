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

Whole versions for new members still come from the coordinators: they are cut from the newest weights, which no aggregator holds.

## Generating the load

One update of 40M parameters costs the load generator 0.26 CPU seconds, so 2,000 members need ten machines of 8 cores. Members that share
a few payloads would be cheap, but their sum would not have a real delta's size. A central checker would need all 1.9 GB of a round's updates.
So each generator checks its own members, and `verify` checks the sums of the last rounds.
