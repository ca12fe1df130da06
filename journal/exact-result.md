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

The last version is now nominated as any other is: by most voters' comparison with their score of the best version, which is usually that of its preview. It has no tolerance, and still needs exact scores against the start.
A preview cannot reject it. Every voter is still asked for the best version, and the decision cancels that download, so a vote that needs exact scores loses no time.

**Cost.** If the best version's preview is worse than that version, a last version between the two wins. That holds for every nomination, but the exact vote had excluded it for the last version. Early nominees' previews err by up to 4 tolerances.

**Wrong guess.** The first version also gave that comparison the result's tolerance, and [delivered a worse version](bug-preview-admits-worse-last-version.md). The measurements above had that rule.

The logged losses of the 400 trainers give the nominee 320, and 295 voters that find version 336 no worse than its preview, where 201 suffice; with the tolerance they were 392. Downloading the nominee first and then the deltas would have taken 16 times 9.5 s more.

**What remains.** Only 215 to 238 of those members evaluated an odd multiple of 32. If such a version is the last nominee, 85% of them must accept, or the others download it. Version 96 stayed the nominee until 192,
and 19 members downloaded it beside their previews from round 160 on. The evaluation of the start costs nothing at the end: 399 members already had that score.
