# Members train from previews

**Problem.** The lossless delta was 81% of a round's transfers, and a new member at 5 Mbit/s needed 520 s until it was saved.
A prototype in the simulator rounded each version in a closed loop, and charged the rounding its entropy. One seed each, at a third of DiLoCo's time:

| `quick` | Download, bytes | Rounds | Test loss |
| --- | --- | --- | --- |
| Lossless | 50,000 | 96 | 3.7025 |
| A step of 1.5 times the delta's root mean square | 21,400 | 95 | 3.7029 |
| A step of 3 | 14,400 | 95 | 3.7041 |
| A step of 1.5, in rounds of 7 s | 21,300 | 162 | 3.6880 |

The figures below are for a `preview_ratio` of 1.5. The default later became 3, at which a difference is about a third smaller.

## Format

| Question | Options | Choice |
| --- | --- | --- |
| State | The prototype kept a second vector, which a new leader or a verifier would need the whole history for. At a constant step it equals `round(version / grid)` | Stateless rounding. The leader derives the previous preview from the weights in the same pass, and `verify` needs only the version |
| A new grid | One grid for all would round three quarters of the parameters again for nothing. Nested powers of two are up to 41% off their target | One grid per phase of the partitions, changed only in that phase's turn, and only beyond a factor of 1.25. The difference is taken against the old preview's level on the new grid, which adds a variance of 1/12 to about 0.6: 5% of that round (calculated) |
| One very small round | Its grid would make members pay for bits that the next turn discards | A grid shrinks at most threefold in a turn. It grows at once, or the difference would |
| Overflow of a level | A floor for the grid needs the largest weight, and so another pass. Clamping breaks the bound on the error | The level is the bit pattern of `x / grid + 3 * 2^22`. It is the rounded quotient where that fits, and still identifies the value elsewhere |
| Coder | A new one, or the delta's | The delta's. Its tokens end at 127, and an escape takes over 20 bits, so a block with larger levels is split into two planes |
| Disclosure | The saved weight and the scale identify the saved members | The grid follows only from the factor and the sums, which every member has |

| Gaussian levels, period 4 | Bits per parameter | Over the entropy |
| --- | --- | --- |
| A round's difference | 0.425 | 1.009 |
| Keyframe, root mean square of 10; 100; 3,000 | 5.39; 8.75; 13.65 | 1.004; 1.006; 1.005 |

With 60 updates of 40M parameters, the load generator's delta has 5.5 MB and its preview 2.1 MB. A preview gains nothing where the sums are mostly zero:
one update at compression 20 gave 29.5 kB and 27.6 kB, and by calculation a sparser round can lose 10%. Such a run can set `preview_ratio=0`.

## Catching up

Let s be the share of a round that one difference takes on the member's link: 0.58 at the reference. Each version of lag then costs `3.5 s / (1 - s)` by the rounds' differences.

| Option | Why not |
| --- | --- |
| The previous front-to-back download, of levels | It is not content that a cache can hold, and took about 650 lines with its pauses and probes |
| A keyframe on demand, from the newest weights | It has no lag, but only one replica has it, so a failover restarts the download, and a member could make a replica encode without end |
| The low bits of the levels, which any recent preview resolves | One outlier makes the result wrong |
| A coarser keyframe, refined by the next step | 13 to 15 s sooner (calculated), but no manifest signs it |
| **A keyframe after each turn, with differences from earlier keyframes** | Chosen. All are replicated blobs, and a plan is a shortest path |

A difference over n turns costs about `log2(n) / 2` bits more than one over a single turn, so that from the last keyframe gains nothing. Those from the second,
third and fourth last cost a third more CPU time than the second and fourth, and were not needed.

`BenchmarkCatchUp`, with real agents, rounds of 6 to 7 s, the whole map of 40 MB first (67 s), and a busy host:

| | Saved after | Runs |
| --- | --- | --- |
| Release 0.5.0, new; returning after 100 s | 513 to 529 s; 264 to 278 s | 3 |
| Keyframes, and a task only at a lag of 1, new; returning after 70 s | 159 s; 43 s | 1 |
| The same with a task at a lag of 12 | 133, 134 and 140 s; 30, 34 and 66 s | 3 |
| Levels ten times as large, as late in a long run | 190 s; 40 s | 1 |

The benchmark's map has no head, with which a task can precede most of the map. Its deltas are independent, whereas momentum makes real differences between keyframes larger.
The wrong guess was that the keyframe decides the time. The last versions of lag do, because only the link's slack removes them.

What was lost: a download no longer resumes after a restart of the agent. A trainer that needs exact versions, or a run without previews, catches up by a checkpoint and
its deltas, which takes `1 / (1 - s)` times their bytes. The retention of 64 rounds and the checkpoint interval of 32, at which the deltas equal one checkpoint, serve that case.

## Losses and the result

An exact version costs a member 0.85 to 0.89 of its float32 size: 232 to 241 s at the reference, in four runs. Coding it against the preview would save about 30% (calculated), and was [built later](exact-result.md).
So a run's periodic losses are those of previews. The tolerances of a warning and a pause are 1% and 4% of the base loss. The one pair that was compared, on a tiny model, differed by 0.16%, in the preview's favor.

Previews also nominate the best version. Exact losses of all three of the start, the best and the last version in every run would take a second download, of a checkpoint and its deltas.
Instead the exact last version becomes the best if most voters find it no worse than the start and the nominee's preview, which is the usual end of an annealed run. Otherwise the voters
download the nominee, and only exact losses decide. The start is always exact, since version 0 has no preview.

A trainer must declare that it takes previews. Giving them to every trainer under `version_path` would have made their losses look like those of versions.

## A task went back by one version

A fault test saw a task for version 21 after one for 22. A lagging member's task names its held version, but an earlier task can name the next one, and after
the loss of its disk a member starts from a keyframe that is older still. Inferring the earlier version from the stored task fails for a repeated task and for a lost disk.
The agent now keeps a floor: the version of its first view, raised by each task. A member more than one version below it gets no task yet.
