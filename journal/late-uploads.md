# Rounds on the slowest link ended late

**Problem.** With 400 real trainers, rounds that were planned at 5.0 s [lasted 5.6 s](where-the-time-goes.md), and a step needed 11.5 s to reach a preview.

**Roofline.** A selected member's link carries a preview of 2.2 to 2.4 s and an update of up to 2.6 s, so a round needs about T = 5 s. A member is saved in 60% of the rounds, so a delta waits 0.9 T for its update.
The update and then the preview take another T. The least delay is 9.5 s, plus the hand-over.

**Method.** Every tenth member of the [consortium benchmark](../benchmarks/consortium/README.md), with one coordinator on loopback and six cores that other work shared.

| Cause | Change |
| --- | --- |
| Updates have 10 to 15.7 kB. A member planned for its median upload, but the round waits for 95% of the updates, and so for the largest | It measures the time per byte, and plans for the byte limit. Its upload then follows its preview without a gap |
| A selected member in a long step sends from its residual if it has had a delta within four rounds. That counted from the delta's task, which a step of 15 s had left three rounds behind. Of 253 selected members, 7 were silent or late in a mean round, and a round has 12 spares | It counts from the delta's arrival |

| One short run each, from round 18 | Rounds | Mean length, s; longest | Median start of an upload, s | Uploads that were not saved | Mean delay, s |
| --- | --- | --- | --- | --- | --- |
| Before | 13 | 5.33; 5.9 | 2.64 | 12% | 10.5 |
| Planned for the byte limit, with the [decay's fix](bug-decay-during-uploads.md) | 27 | 5.36; 8.0 | 2.38 | 9% | 10.9 |
| Also counted from the arrival, with the [smaller map](smaller-map.md) | 48 | 5.15; 5.8 | 2.38 | 4% | 10.6 |

The first change alone shortened the median round from 5.28 to 5.18 s, but not the mean: with one spare, two silent members cost a round its timeout. That led to the second.
A short run omits the long delays at its end, so its mean is too low.

| Whole runs of 900 s, side by side, from round 13 | Without the two changes and the decay's fix | With them |
| --- | --- | --- |
| Versions | 149 | 163 |
| Round, s: mean; median; longest | 5.83; 5.61; 8.6 | 5.38; 5.31; 6.5 |
| Selected members that were silent or late, of 25 | 2.6 | 0.1 |
| Uploads that were not saved | 9.2% | 4.9% |
| Delay from a step to its preview, s: mean; longest | 11.5; 40 | 11.4; 28 |
| Steps | 3,898 | 3,799 |
| Test loss | 3.7967 | 3.7926 |

This is one pair, on overloaded cores: a step of 3.88 s took 4.34 and 4.45 s, which explains the step counts. The difference of the loss is at the limit of the noise, and does not separate the three changes.
**The mean delay did not fall.** The wrong guess was that an earlier upload shortens it much: the update waits as long for the round's end as before, and its start can slow the preview. By the roofline the gain is 0.4 s; 0.1 s was measured.
Only the rounds got shorter, by 8%, and with them the wait for a partition's turn, which this delay omits. A round after a change of the previews' grid has a download of 18 kB instead of 13, and lasts over 6 s.

## What stands in the way

The link. Its idle 38% belong mostly to the members on standby, and a [larger quorum](preconditioner-precision.md#what-else-failed) gained nothing.

| Not built | By calculation |
| --- | --- |
| Rounds of 4 s, in which a selected member uploads first and downloads afterwards | Its previews arrive later, so the delay rises to 11.4 s. The shorter wait for a partition leaves a gain of about 5% of the whole delay, on a link that is 90% busy |
| A fast trainer submits before its next update, not before the round's end | A round takes one delta, so its next step would miss an update instead |
