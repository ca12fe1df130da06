# Catching up from the newest version

Previews [have replaced](previews.md#catching-up) this mechanism in the agent.

**Problem.** A returning member downloaded a checkpoint and then every later delta. With rounds shorter than that download,
retention deleted the deltas first: 4 of 5 agents never caught up, and the others downloaded up to twice the dense size D.
A restart began again at zero. The goal was to always complete, within 1.25 D.

Let s be the share of a round that one delta takes on the member's link: 0.28 for 3 bits per parameter at 40M and 5 Mbit/s.

| Option | Download at s = 0.28 | |
| --- | --- | --- |
| Pin the checkpoint and its deltas during a download | (1 + 0.094 per round of the checkpoint's age) / (1 - s): 1.39 to 2.6 D | calculated; also needs replicated leases |
| A checkpoint in every round | 1.39 D | calculated; 160 MB of fsync a round |
| Segments from the newest version, and only the matching prefix of each delta | -ln(1 - s) / s = 1.17 D | calculated |
| **The same, with Zstandard on the byte planes** | 0.96 D | measured on a simulated link |

Compression alone gives 0.84, and removes the zeros of version 0, so checkpoints needed no new format. Every coordinator
already holds the newest weights, and a delta cut at a block boundary is itself a delta. Only the final weights digest is
verified, which also makes an fsync of the progress file unnecessary.

At s = 0.5 the download is 1.13 D, and at 0.8 it is 1.68 D: the goal holds to a little over 0.5. At s ≥ 1 no method keeps a member
current. So an agent that catches up reports itself ready, and its reservation stretches each round beyond one delta on
the slowest supported link.

On real processes, with default retention, one other member that uploads without pause, and a throttling proxy; one run each:

| Parameters | Link | `training_seconds` | Rounds during the download | All bytes received |
| --- | --- | --- | --- | --- |
| 2.36M | 5 Mbit/s | 0 | 41 | 1.24 D |
| 2.36M | 5 Mbit/s | 1 | 8 | 0.93 D |
| 20M | 50 Mbit/s | 1 | 6 | 0.88 D |

Those runs cut deltas only at blocks of up to 2M values, so a small adapter received each delta whole: an independent check
measured 1.49 D at 1.09M parameters. The coordinator now encodes the first two blocks again for the exact prefix, which gives a
small adapter the figures of a large one: 1.13 D at s = 0.5.

**Wrong guess.** The first design made one request for the rest of the vector, which the coordinator ended at the next
version. It passed on the simulated link and failed on real sockets: the buffers took a whole small adapter at once, and
the following deltas were deleted while it drained. The client now sizes each request to about a quarter of a round.
Doubling the size after each request without a new version still overshot a retention of two rounds; a quarter more does not.

## Shares above one half

**No schedule of requests does better.** Let C = 0.84 D be the compressed vector; normal float32 values have an entropy of
0.83 D. Consider any method that transfers exact values and delta entries, with deltas spread evenly over the vector. While it
holds a fraction x of the newest version, keeping that part current takes s·x of the link, and a part that it lets fall behind
needs the same deltas later, or its values again. So each received byte adds at most (1 - s·x) / C to x, and reaching x = 1 takes
at least -C ln(1 - s) / s, give or take one delta. That is what the agent transfers, and it passes 1.25 D at s = 0.57. For s > 1,
x stays below 1 / s. No other method can then follow the run either, because two successive versions reveal their delta.

| Option | At s = 0.8 | |
| --- | --- | --- |
| Finish at a pinned version | 0.84 D for a version that gets no task, and 4.2 D until the newest | calculated |
| Follow the run for 0.79 of the vector, then pin | 1.24 D and 1.9 D; needs old versions on the coordinators | calculated |
| Mixed versions per partition, or the smaller of deltas and values | no gain: the bound includes them | |
| Merge several deltas | not lossless, because each round has its own factor and rounding | |
| **A cycle lasts at least twice its delta's download** | s ≤ 0.45 on every supported link | built |

So the fix is in the schedule, and not in the download. The floor applies only if `training_seconds` and the upload together are
shorter than the delta's download, and it depends on nothing that a member reports.

Real processes, 1M parameters, 1.5 bits per parameter in a delta, no training time, `slowest_link_mbit = 2`, on a busy machine:

| Link | Cycle | All bytes received |
| --- | --- | --- |
| 2 Mbit/s | no floor | above 1.25 D, where the test stops |
| 2 Mbit/s | at least 1.8 downloads | 1.23 D (one run) |
| 2 Mbit/s | **at least 2 downloads** | 1.09 to 1.19 D (seven runs) |
| 1.14 Mbit/s (s up to 0.8) | the same | 1.37 to 1.71 D (five runs) |
| 0.5 Mbit/s, with `slowest_link_mbit = 1000` | | reported after 0.16 D; 1.02 D with the run's last version |

## Links that cannot follow

At s just above 1, the prefix converged to 1 / s and the agent downloaded forever without an error. It now compares the size of
the published deltas with the bytes received, and pauses above s = 0.9. On the simulated link that takes 0.40, 0.27 and 0.19 D at
s = 1, 1.5 and 3. The pauses grow fourfold, so the bytes grow with the logarithm of the run's length; a final stop would exclude
a member for good after some minutes of congestion.

**Wrong guesses.** Three slow rounds in a row took 0.73 D at s = 1, because whole segments make single rounds look fast; their
mean does not. That mean then paused a real link at s = 0.8 in two of four runs, since socket buffers shift the end of a round by
up to a quarter. The verdict now needs that margin, and more rounds once the download has gained. At s = 0.9 it still gave up
after as much as 1.16 D, so a download that is half done now stops only at s = 1. On the simulated link, s from 0.85 to 1.05 then
either completes within 2.1 D or pauses within 0.61 D. On real sockets and a busy machine, with s near 1, the report came after
0.2 to 2.3 D.

## Busy links

Pipelined rounds dropped the floor of two downloads, so s is 0.73 at the reference. The guarantee is now a time, 15 minutes, and
the sections above describe the earlier rules. The limit is (135 MB × -ln(1 - s) / s + a map of 40 MB) over the link's rate, plus up to three
rounds until an update is saved: 8.2 minutes at 5 Mbit/s, and 10.9 at s = 0.9. So the round length needs no slack.

`BenchmarkCatchUp`, with real agents, a map of a quarter of the dense size, and a link that carries 0.95 of `slowest_link_mbit` without delay.
Uploads are not throttled. Each row is one run on a busy machine, and the returning member has missed about seven rounds:

| Parameters, link | s | New member saved | Its download | Round before, during | Returning member saved | Round before, during |
| --- | --- | --- | --- | --- | --- | --- |
| 40M, 5 Mbit/s | 0.62 | 455 s | 1.65 D | 11.0 s, 11.4 s | 149 s | 11.4 s, 11.5 s |
| 4M, 0.5 Mbit/s | 0.76 | 527 s | 1.95 D | 13.2 s, 13.2 s | 283 s | 13.3 s, 13.5 s |
| The same, with the final rules | 0.75 | 529 s | 1.95 D | 13.2 s, 13.2 s | 292 s | 13.2 s, 13.3 s |

The limit for the last row is 490 s of transfer plus those rounds.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Does the member take reservations? | Always: every round lasts 110%. Never: if the others upload early, rounds are too short for any link | Only after it has measured s above 0.9 |
| When is it ready again? | At a lag of three versions: five reservations expired during the last deltas, and it was reported as late | Once it can get a task |
| The longest chain of deltas | Half of D takes 21 minutes at s = 0.9 (calculated) | A third, where both methods cost the same at s = 0.8 |
| The link's speed | The fastest of four intervals, or the second fastest, which asked for 1.3 Mbit/s on a link of 1: socket buffers move bytes between intervals | The mean over four publications and at least 5 s, which asked for 0.90 to 0.96. Two slow measurements in a row pause the download |

## Three runs each

`BenchmarkCatchUp` now has pipelined trainers, and uploads share the throttled link. The machine was heavily overloaded.
Times are in seconds, and rounds are means with the longest in parentheses.

| Workload | New member saved | Round before | During | Returning member saved | Round before | During |
| --- | --- | --- | --- | --- | --- | --- |
| 4M, 0.5 Mbit/s, s = 0.74 | 513 | 14.9 (15.1) | 14.7 (15.5) | 264 | 14.1 (14.2) | 13.9 (14.2) |
| | 528 | 15.1 (15.8) | 14.7 (15.3) | 278 | 14.1 (14.5) | 13.9 (14.1) |
| | 529 | 14.8 (15.1) | 14.3 (14.8) | 265 | 14.0 (14.2) | 13.9 (14.2) |
| 40M, 5 Mbit/s, s = 0.6, before vectors changed in place | 488 | 12.0 (12.7) | 11.9 (13.5) | 136 | 11.8 (13.0) | 12.5 (13.8) |
| | 473 | 12.0 (13.4) | 11.8 (14.2) | 126 | 11.5 (13.7) | 12.7 (15.9) |
| | 496 | 12.0 (12.8) | 11.8 (14.3) | 139 | 11.6 (12.9) | 12.6 (17.7) |

The load fell during the first three runs, which flatters their comparison. In two of them the new member's last third had rounds of 15.2 s
in place of 14.3 s, as when it takes reservations. **At 40M, one returning member's rounds were 10.3% longer**, and single rounds far more. Accepting a delta then took
up to 6 s in another benchmark on that machine, so the load is the probable cause, but these runs cannot show that.

A stall of the whole machine ended three more runs at 40M, and spoiled the returning phase of three at 4M with s = 0.63, whose new members were saved after 474 to 486 s.

**Wrong guess.** More members gave smaller deltas, because the partition period grows with their count. The benchmark now sets it to 1.

## Rounds that end before their plan

`TestCatchUpOnTheSlowestLinkStaysWithinTheLimitInTheShortestRounds` [sometimes exceeded](bugs-transfers.md#catch-up-in-the-shortest-rounds-sometimes-exceeds-its-download-limit) its limit of 2.34 D. Its other members upload at once,
so a round lasts as long as the machine needs, whatever was planned. A delta takes 0.63 s on the link, and a planned round with its reservation 1.1 s.

**Wrong guess:** that more load makes it worse. Twelve copies on five cores had rounds of 2.5 s and needed 1.0 D. The cause is a narrow band of rounds of 0.7 to 0.8 s. There s is 0.8 to 0.9, and the agent
asked for the planned length only above 0.9, where the least possible download is already 2.15 D. Manifests and the last whole deltas add about 0.2 D.

| Option | |
| --- | --- |
| Always take reservations during a catch-up | Not built: every round lasts 110%, also for a fast link |
| Take them whenever rounds are shorter than planned | Not built: ordinary rounds end near their target, on either side |
| **Take them above s = 0.8, the share that the plan promises** | Chosen. The pause still needs two measurements above 0.9 |

The unchanged test, mostly in alternating runs of one to four copies on five cores, beside simulations or a full test run:

| | Runs | Failures | Above 1.5 D | Largest download |
| --- | --- | --- | --- | --- |
| Before | 53 | 0 | 8 | 2.05 D |
| After | 47 | 0 | 0 | 1.49 D |

**The failure itself was not reproduced**, because the load seldom stays in the band for a whole download. Three runs of the same workload that did stay there needed 1.89, 2.02 and 2.18 D
before the change, and in the last two the rounds never got their planned length during the download. By the formula, a share just below 0.8 can still need about 1.9 D.
