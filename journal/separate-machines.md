# Separate machines

**Question.** Do 400 x 400M and 4,000 x 40M publish a version every 10 s on 30 machines of 1 Gbit/s in three regions?
One machine cannot answer it: the servers need about 350 CPU seconds a round, and on 32 cores both workloads starved.

**Smallest cluster.** Three regions 80 ms apart, each with one coordinator of 8 cores and nine stores of 4, and four load generators of 8 cores 100 ms from all of them.

## Result

One run each, on virtual machines whose traffic passes through tunnels that use their cores. Packets were 60,000 bytes, with 0.5% loss on the members' paths. Processors can differ by a factor of 2 between machines.
Times are from the leader's log. Each generator checked the complete sums of the first seven or eight versions, and found no violation.

| | 400 x 400M | 4,000 x 40M |
| --- | --- | --- |
| Seconds between versions, in order | 12.8, 13.7, 11.8, 11.6, 10.6, 10.7, 10.6 | 13.5, 13.2, 12.2, 12.1, 14.9, 14.7, 13.2, 11.7 |
| From the close to the sums, after round 1 | 1.2 to 2.2 s | 3.3 to 8.3 s |
| From the sums to the manifest | 0.9 to 1.2 s | 0.2 s |
| Preview; exact delta | 13.9 MB; 72 MB | 1.4 MB; 12.7 MB |
| Stale updates per saved one | 0.20 | not recorded |
| Elections; reassigned ranges | 0; 14 | 0; 48 |

**Both miss 10 s.** With 4,000 members the merge lags behind the uploads, and the stores' four cores were 60 to 70% busy on average: each aggregator requests its slice of each update separately, 65,000 requests a round.
Batching those, and stores of 8 cores, are the next steps.

**Not obtained.** The generators' final reports are missing. After the first run, four generators revoked their members one by one, each command invalidating the others' `command_count`, until a timeout ended them;
they logged that as an availability violation. The second run was stopped before its cleanup. No server was lost in either.

## Second run

**Question.** With batched slices, without the fallback to Reno and with stores of 8 cores, do both workloads publish every 10 s? How long is a round when a store, the leader or the leader's region
falls silent at peak traffic, and do the final reports have a violation? One machine of 32 cores runs 400M parameters only with 60 members, and 4,000 members only with a tenth of the bytes.

**Smallest cluster.** The goal's 30 servers, whose links the bytes fill for half of a round, and four generators.
