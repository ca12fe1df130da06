# Real agents on the slowest link

**Problem.** In the reference benchmark, agents at 5 Mbit/s and 150 ms were [saved in a tenth of the rounds](wide-area-benchmarks.md#real-agents-on-the-slowest-link), and simulated members on the same link in about half.

**Roofline.** A round is planned at 5.0 s. Its last target is 4.3 s after the opening, and the quorum is complete at about that time. An update of 1.6 MB takes 2.56 s, a preview of 1.39 MB 2.2 s,
and the link carries both at once. With 0.3 s to build the update and 0.3 s to commit it, a receipt can arrive 3.2 s after the opening. So the round had slack, and **the guess that it had none was wrong.**

## Where the time went

The agent now logs each phase, and `benchmarks/agent_timeline.py` prints the medians. The reference with `--agents 4 --rounds 14` on 32 vCPUs; ranges cover the twelve agents of three runs.
Times are in seconds. Half of the agents have pipelined trainers, and half have trainers with files.

| Phase | Before | After | Limit |
| --- | --- | --- | --- |
| Building an update from the residual | 2.9 to 6.9 | 0.5 to 0.8 | 0.3 on idle cores |
| The upload starts, from the opening | 3.1 to 6.9 | 0.6 to 0.9 | 0.3 |
| Its transfer | interrupted | 2.7 to 3.0 | 2.56 |
| Its receipt, from the opening | | 3.7 to 4.4 | 3.2 |
| The preview's transfer | 2.7 to 3.5 | 2.6 to 3.1 | 2.2 |
| Decoding and storing it | up to 3.3, waiting for a lock | 0.15 to 0.3 | |
| Accepting a delta | 0.2 to 0.5 | 0.2 to 0.3 | |
| A delta is accepted, from its round's opening | 7.7 to 19 | 3.4 to 3.8; with files 4.6 to 5.0 | |

The network was never the cause. There were three:

1. **The update was encoded 7 to 19 times.** An update above its byte or norm limit dropped entries in proportion to the excess, and so approached the limit from above, with a whole encoding in each step and the state's lock held.
   It happens while the step is too fine for a member, as in a run's first rounds or with the benchmark's noise. Simulated members built theirs in advance, and no benchmark had an update that was too large.
   The secant method, aimed at 99.8% of the limit, needs at most three encodings in the test, and the norm needs none. `BenchmarkReferenceUpdate` with such a step fell from 1.4 to 0.55 s (busy machine).
2. **Training, the delta and the upload were in series.** A round with an update gave no task, so the agent let a waiting trainer go first, and the upload began after a step and the delta's commit.
   Now a round has one update and one delta, in either order. If a step and 1.25 lead times exceed the last target, the upload goes first and the task lasts until that target, so the delta is there at the next opening.
   Such a task is never on standby, because a change that the trainer kept would be missing from the next update. Any other member now waits for its delta until the last target, and not its own. Two rules were deleted.
3. **The benchmark's trainer was late.** Before each task it replayed the residual under the database's lock, waited for the version and the checker, and drew 40M normal values. It now has step boundaries,
   and without faults it checks the residual after 32 tasks and at the end, which needs no task and no further round. Its link was also limited under open connections, whose next preview then took 7 to 10 s; the agent is restarted instead.

| Three alternating runs each | Rounds that saved an agent | Between versions, s |
| --- | --- | --- |
| Before, with the log lines | 0, 1 and 1 of 56 | 6.1; two were stopped in their final checks |
| The three fixes | 26, 29 and 27 | 5.8, 5.7, 5.6 |
| Before (`2447142d`) | 7, 2 and 2 | 5.9, 6.0, 5.8 |
| Also the factor 1.25 in the choice of the order, and the lead time includes the building (`c1758305`) | **30, 29 and 29** | 5.4, 5.4, 5.3 |

**The three fixes were not measured apart at full size**, and the last row includes other changes to the servers. In it, every agent was saved in 7 or 8 of 14 rounds, first in round 1 or 2.
A pipelined trainer would never have paused; one with files trains 18 to 25% of the time, because it waits for each preview.

**The fair share of 60% is missed: 52%.** A member has priority only after a miss, which gives every second round. Its other turns need a receipt before the quorum's, and its median receipt comes at 3.7 to 4.4 s against 4.3.
So 27 of 115 uploads were not saved, 6 of them in round 1. The lowest simulated member had 43%. What remains is 0.3 s of building on a crowded machine, and 0.3 s of round trips and retransmissions.

## What failed

| Attempt | Result |
| --- | --- |
| Start the upload 1.25 lead times before the target | With 400 real trainers whose links share 5 Mbit/s between both directions, uploads began inside the download. That lengthened the measured lead time, which moved them further, until updates shrank to 71% |
| **Start it one lead time before, and do not count what the bytes received meanwhile explain** | With 16 such trainers, uploads follow the preview, and have 12.4 to 15.7 kB in place of 11.2. An upload that was not saved still counts whole, so a slow link gets smaller updates |
| Collect candidates without branches or copies, and quantize in parallel | Half the allocations, but the best of 24 times fell only from 234 to 204 ms on a busy machine. Dropped. At 400M parameters, building would take about 3 s (calculated) |
| Reproduce on four busy cores with 20 members | It showed all three causes, but a fixed build still took 1 to 3 s there |

## The decay

An independent model found that a member could now receive every delta during its upload. The residual decays only with a delta and an empty outbox, so a member without standby rounds would never have decayed.
Decaying all but the outbox fits the stored format, but no checker can follow it, because the cluster has no unsaved update. Decaying when the update is taken changes the ledger's events.
So a delta waits for the receipt, at most one lead time, if a decay is already overdue. That can still halve the rate. This rule came after the runs above, and its effect on learning was not measured.

## Other figures

`BenchmarkCatchUp -catch-up-scale 0.05`, one run each on a very busy machine. The link was the limit in both: its download includes a map of 40 MB without a head, which takes 67 s.

| | New member saved | Its download at the link's speed | Returning member saved |
| --- | --- | --- | --- |
| Early in a run | 141 s | 138 s | 31 s |
| Levels ten times as large | 166 s, **above the goal of 150** | 164 s | 100 s |

With round trips of 600 ms and rounds planned at 1 s, the longest gap was 3 rounds in one run of 50. The earlier code, once started, did not show its known long gaps there either, so that issue stays.
