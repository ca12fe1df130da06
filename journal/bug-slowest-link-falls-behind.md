# Members on the slowest link stayed behind

**Found by** the developers of [pipelined rounds](pipelined-rounds.md), with 400 real trainers, and of the [catch-up](catch-up.md). Neither result had been repeated.

**How it showed.** `BenchmarkInclusion` runs real agents with simulated pipelined trainers and 1M parameters. A tenth have 95% of `slowest_link_mbit`, half-duplex.
Each row is one run of 25 rounds, on four shared cores.

| Agents | Rule | Coordinators | Longest streak of misses | Mean round |
| --- | --- | --- | --- | --- |
| 400 | before | starved, with an election in most of the last rounds | 10, which ended the run | 27 s |
| 200 | before | agents at `nice` 15 | 2 | 19.7 s |
| 200 | after | the same | 2 | 21.1 s |
| 400 | after | the same | 2 | 24.3 s |

The first run's proxy also forwarded 32 kB at a time, which caused stall timeouts. So the table does not show which change removed that streak.

**Cause.** That member fell behind during the failovers, and then paused its downloads, because a delta took over 0.9 of a round. The plan allowed that on a
supported link: its only slack was one upload and 1 s, and these deltas were 11 uploads large.

**Fix.** A round lasts at least its delta's download over 0.8. With 30 agents and an outage of 4 rounds, a member on the slowest link was saved again after 23 rounds
instead of 26; one run each.

**Cost.** Rounds are longer where a delta exceeds about four uploads: by 7% above. The reference workload, at 0.73, is not affected.

**Still open.** A catch-up gains only the link's slack in each round, and [no method](catch-up.md#shares-above-one-half) needs fewer bytes. Real agents downloaded 1.51 to 1.56
dense sizes where a delta took 0.65 of a round, and 1.68 to 1.77 at 0.7. A share below 0.57 would keep 1.25, but lengthen the reference's rounds by 28%. No run had 400 PyTorch trainers.

**Tests.** `TestADeltaTakesAtMostFourFifthsOfARoundOnTheSlowestLink` and `TestPipelinedTrainerOnTheSlowestLinkIsSavedInAny10Rounds`, which also passes without the fix.
`TestCatchUpOnABusyLinkStaysBelowTwiceTheDenseSize` requires less than 2 dense sizes, and is expected to fail at 1.25.
`TestMemberOnTheSlowestLinkIsCurrentWithin10RoundsOfAnOutage` is expected to fail.

**Second reader.** An independent model found `measureCatchUp` as strict as before: its steps only moved to `completeRound`, with the same allowances and limits.
