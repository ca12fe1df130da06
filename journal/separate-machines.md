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

**Both still miss 10 s.** One run each. The hosts were oversubscribed: the stores were busy for 13 to 33% of the time and lost up to 50% as steal time, and one generator lost 66%.
So the run does not show what dedicated machines do. Faults stopped the processes for 15 s, 3.5 s after a publication, and then restarted them.

| | 400 x 400M | 4,000 x 40M |
| --- | --- | --- |
| Seconds between versions before the first fault | 15.3, 17.2, 12.0, 12.9, 11.1, 11.2, 11.8, 11.0; a change of the leader: 16.9, 28.7; 14.1 | 8.9 to 14.2, median 10.4 of 21 |
| Median of the report, with the faults | 15.0 s | 10.8 s |
| A store falls silent | 16.8 s | 13.1 s |
| The leader | 15.0 s; its successor 15 s later: 23.9 s | 13.3 s |
| A region | Only its nine stores, because a change of the leader defeated the script: 26.1 s | The leader's: 18.0 and 16.8 s |
| From the close to the sums; to the manifest; its commit | 0.9 to 1.8 s; 1.8 to 2.7 s; 1.1 to 3.5 s | 0.6 to 2.8 s; 0.9 to 3.0 s; 0.7 to 3.1 s |
| Violations in the four final reports | 0, 0, 0, 0 | 0, 0, 0 and 199 |

The 199 come from the generator that lost 66% of its time, and those that were read are of the inclusion guarantee. Its starvation is the likely cause, but that is not proved.
The reports now appear because the cleanup's revocations name no command count, and so no longer invalidate each other.

- **A wrong guess** was that the stores' cores were the limit. Twice as many gained nothing at 400M. The coordinators' links are the next limit: they sent an estimated 460 to 800 MB a round, where the blobs need 30 to 160.
- **Members left caches that were filling.** A fill took 0.6 and 1.2 s in the median, the cache ended its heartbeats meanwhile, and a member waits 1 s. There was about one retry per member and round.
  A cache now keeps its heartbeats until it has the first chunk. That was fixed after the run, and its gain at this size is not measured.
- **At 400M, all three unforced changes of the leader followed a keyframe** of 290 to 380 MB. Probably a late follower fetched it from the leader. Not tried: a longer delay before its proposal, and a limit on the members' share of a coordinator's link.
- The first start failed on a build that had not been run locally, which cost four minutes of the cluster.

## The default layout with pacing

**Question.** With [pacing](../docs/replication.md#pacing), do three and five coordinators without stores carry 400 and 1,200 members with 40M parameters without an election, with at most 10% unsaved, and within twice
the links' time? Does a power loss at peak traffic lose a saved update? The emulated network has no separate disks and kernels, and its 32 cores cannot generate 1,200 members.

**Smallest cluster.** Nine servers of 8 cores and 1 Gbit/s in three regions 80 ms apart, and four generators 100 ms away with 0.5% loss.

**Answer.** Yes, except that 400 members take 6.3 to 6.7 s, where twice the links' 3.2 s is 6.4 s. Each column is one run of 10 to 14 rounds with `link_mbit = 1000`, disks and 60,000-byte packets; the other machines are aggregators. Three figures are when half; 90%; the last had finished, in seconds since the previous version.

| Coordinators x members | 3 x 400 | 5 x 400 | 3 x 1,200 | 5 x 1,200 |
| --- | --- | --- | --- | --- |
| Commit | `3f2f18a3` | `3f2f18a3` | `8c2c9fbd` | `8c2c9fbd` |
| **Between versions, s** | **6.3** | **6.7** | **13.3** | **15.1** |
| The same with 0.6.0, on other such machines | 9.1 | | 37.4 | |
| Limit: the slowest member, or the saved bytes over a link | 4.8 | 4.8 | 9.2 | 9.2 |
| The download ends | 1.0; 1.7; 2.8 | 1.2; 1.6; 2.4 | 2.5; 2.7; 3.0 | 3.8; 4.1; 4.7 |
| The upload ends | 3.1; 4.5; 5.2 | 2.9; 4.5; 5.3 | 7.1; 11.1; 12.8 | 6.4; 11.0; 12.9 |
| The receipt arrives | 3.7; 4.9; 5.4 | 3.3; 4.8; 5.2 | 7.1; 11.0; 12.1 | 6.8; 11.4; 12.5 |
| From the close to the version | 0.7 | 1.2 | 1.1 | 2.4 |
| Unsaved, by generator; 0.6.0 had 40% and 64 to 69% | 5 to 7% | 5 to 8% | 4 to 6% | 4 to 5% |
| Changes of the leader; 0.6.0 had 2 and 10 | 0 | 0 | 0 | 0 |

The last uploads are last because they wait for their turns, not because of their links.

**The worse runs.** On `3f2f18a3`, 3 x 1,200 took 13.7 s and the leader transferred its role once, because its measurement of its own link waited in the pacer. 5 x 1,200 took 18.1 s and left 9 to 13% unsaved.
`8c2c9fbd` gives that measurement priority and reads slices from the nearest replica; the two were not measured apart here.

**Power losses,** with 3 x 1,200 on `3f2f18a3`, whose links are saturated for most of a round. All nine servers lost their unsynced writes twice, and the leader's region once, for 15 s. Those rounds took 22, 20 and 28 s.
All 8,640 saved updates were merged once, no report had a violation, and 10 to 15% of the bytes were unsaved. The leader changed once more, 9 s after the last restart.

**Second question.** Do those figures hold now that [late updates are received in full](pacing.md#two-faults-of-the-first-version)? Does pacing slow 400 x 400M or 4,000 x 40M, and what does the faster publication gain them?
Those two need the 30 servers and eight generators of [the earlier runs](where-a-round-goes.md).

One run each, on other machines than above, with no violation. The default layout had no change of the leader:

| | 3 x 400 | 3 x 1,200 | 5 x 1,200 |
| --- | --- | --- | --- |
| Commit | `4c49c98c` | `4c49c98c` | `a5e7b4d1` |
| Between versions, s | 6.6 | 16.1 | 16.0 |
| Unsaved, by generator | 4 to 8% | 3 to 6% | 5 to 6% |

3 x 1,200 is 2.8 s slower than before. No run separates the machines from the fixes of the pacer and the receipts.

With 27 stores, on `a5e7b4d1`. "Paced" has `link_mbit = 1000` on every server; otherwise only the coordinators are paced, by default.

| | 400 x 400M | Paced | 4,000 x 40M, 0.6.0 | 4,000 x 40M | Paced |
| --- | --- | --- | --- | --- | --- |
| **Between versions, s** | **10.6** | **11.3** | **8.9** | **8.7** | **9.7** |
| The download ends | 2.8; 5.3; 7.7 | 2.5; 3.7; 4.5 | 2.5; 4.9; 7.3 | 3.1; 5.7; 7.9 | 2.1; 2.7; 4.3 |
| The upload ends | 3.3; 4.5; 5.8 | 4.5; 6.8; 8.2 | 2.2; 4.3; 8.1 | 2.8; 4.8; 7.0 | 4.1; 6.4; 7.5 |
| The receipt arrives | 5.1; 6.0; 6.7 | 5.2; 7.1; 7.8 | 4.4; 5.2; 6.4 | 4.5; 5.3; 6.4 | 4.6; 6.7; 7.4 |
| From the close to the version | 4.0 | 3.0 | 3.4 | 2.8 | 1.8 |
| Unsaved: the median generator; the worst | 17%; 32% | 5%; 16% | 15%; 38% | 8%; 13% | 5%; 10% |

**400 x 400M misses 8 s, and is no faster than the 10.4 s of 0.6.0** on the earlier machines. The [faster publication](publication.md) does not show here: 4.0 s pass after the close, as before.
Pacing moves 1 s of that before the close, and its turns add 1 s more. The stores' turns allow 0.85 of a link for four transfers of each update, which is 5.3 s for a round's 3.8 GB, and the links then idle until the next version.
Only overlapping two rounds would use that time.
