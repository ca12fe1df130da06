# The wait for the exact result

**Problem.** At 40M parameters and 5 Mbit/s, [400 trainers](where-the-time-goes.md) needed 217 s for the exact last version, although they held its preview. With the [exact vote](exact-vote.md), 399 of them
then downloaded the best version, and 90% had their adapter after 500 s. The goal was 110 s, which leaves 11 bits per parameter.

## Measurements

16 trainers of [benchmarks/consortium](../benchmarks/consortium/README.md) with the README's emulation, `--duration=240s` and `partition_period=4`, on four cores that also ran tests and simulations.
Old and new runs overlapped in time. Times are from the last publication.

| | Old | New |
| --- | --- | --- |
| Exact last version, median, s | 200; 197; 201 | 63; 62; 62 |
| Adapter and exit, 90%, s | 407; 407; 408 | 88; 76; 75 |
| The last member, s | 411; 415; 413 | 111; 79; 78 |

The links of two members were paused for 12 and 18 s in the first new run, and that of one for 12 s in the first old run. The new runs had 3 s for the last difference of the previews, 59 s for the refinement,
and 11 s for the evaluation, the vote and the adapter's files. A fourth, with the later changes to the servers and the map, had 65, 79 and 80 s.

| Each change by itself, on the first runs' last versions | Bits per parameter | Seconds, calculated |
| --- | --- | --- |
| Compressed checkpoint | 27.1 | 217 |
| Only the refinement | 22.0 | 176 |
| Only factors of 6 bits | 14.1 | 113 |
| Both | 7.4 | 59 |

The nomination by itself removes the second download, which took 200 s of the old runs' 407 s, and about 265 s of the 500 s with 400 trainers.
The [order of the downloads](bug-candidate-shares-the-link.md) saves 192 s for one of the 48 members of the old runs.

The sums of 240 updates have 2 bits more than those of 10, so 400 members should need 9 to 10 bits, and about 100 s in all. That was not measured here.

## The bits of the weights

A weight is the sum of its start and of `factor * sum` for each round. The sums are small integers, so all low mantissa bits came from the factors, which were arbitrary quotients.
With 6 significant bits per factor, all weights of a stripe are multiples of one power of two, which is about 1/50 of its smallest factor. Annealing makes that the last one, to which the preview's grid is proportional too.

| Option | Why not |
| --- | --- |
| Round the last version, or deliver its preview | It is no longer the weighted sum, and no delta leads to it |
| Round each product to a grid | It changes how deltas are applied, and loses small ones |
| Choose `step` so that the factor is round | The saved weight and the delta's bound are not known yet, and one arbitrary factor spoils its partitions for good |
| **Lower `scale` until the factor is round** | Chosen. A client of 0.6.0 applies it unchanged, every sum is kept, and `verify` recomputes it |
| 5 bits; 7 bits | They save or cost 8 s, and shorten the mean step by 2.2% or 0.55% instead of 1.1% (calculated) |
| The coder of previews for the refinement | Where the weights are arbitrary, the number of candidates varies with each weight's exponent. Truncated binary codes lose at most 0.09 bits in either case |

The simulator's final losses with 40 members, pythia-14m and 900 s on 3,000 contracts are 3.6705 and 3.6767 before, and 3.6676 and 3.6813 now (seeds 1 and 2). The signs differ, and two seeds cannot exclude an effect of a few thousandths.

**Limits.** A stripe whose start has full precision keeps it, as in a plain adapter's `lora_A` or a continued run of 0.6.0, and gets only the refinement's gain. A much smaller factor in an earlier round costs bits too.
A member without a preview gets the compressed checkpoint. Periodic checkpoints are not compressed.

**Cost.** Each replica codes the refinement once, in 1.5 processor seconds for 40M arbitrary weights on a loaded machine, beside 1.0 for the compressed checkpoint. A member decodes it in about as long.

**Wrong guess.** The first plan compared the refinement with the checkpoint alone. In a short run the cheapest plan is version 0, which is tiny, and all deltas, so it would have offered no refinement.

## The nominee

The measurements above had a shortcut: the exact last version won if most voters found it no worse than their score of the best version, which is usually that of its preview.
The first form also gave that comparison the result's tolerance. Both [delivered a worse version](bug-preview-admits-worse-last-version.md), so the shortcut is deleted.

Voters now get the exact best version as a refinement of the last, which they hold. The coder is the same, with the last version as the approximation. Each replica rebuilds the best version for it once.

| Option | Why not |
| --- | --- |
| The best version's checkpoint and deltas | 200 s with 16 trainers, and 258 s with 400 |
| Subtract the deltas from the last version | 9.5 s for each version between them, and it is exact only where no sum was rounded |
| Nominate the last version by its own preview | It needs no download. But annealing makes that preview almost exact, so this is the shortcut under another name |

One run of the 16 trainers, on five overloaded cores, had the exact last version after 64 s. The best version was three earlier, and took 50 s to download. 90% had their adapter after 134 s, where the shortcut had 75 to 88 s.

| Versions between the best and the last, in that run of 43 | 1 | 3 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| Bits per parameter | 2.0 | 6.2 | 8.6 | 9.1 | 10.0 |
| Seconds, calculated | 16 | 50 | 69 | 73 | 80 |

The 400 trainers' nominee was 16 versions before their last, and their sums have 2 bits more. They should need about 90 s more, 190 s in all, which misses the goal of 110 s. That was not measured.
A voter also evaluates that version: six trainers of SmolLM2-135M-Instruct on five loaded cores needed 80 s for it.

**What remains.** Only 215 to 238 of those members evaluated an odd multiple of 32, so a nomination after such a version needs 85% of them. Version 96 stayed the nominee until 192,
and 19 members downloaded it beside their previews from round 160 on. The evaluation of the start costs nothing at the end: 399 members already had that score.
