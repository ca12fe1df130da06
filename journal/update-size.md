# Density, grid, decay and the download

**Problem.** With whitening, uploads 100 times smaller than float32 learn faster per round than 300 times, but their sum costs
about 3 bits per parameter to download: 24 s of an 87 s round at 5 Mbit/s. The figures are from the model and workloads of
[whitened-coordinates.md](whitened-coordinates.md), unless they say "cluster". *S* is pythia-14m with 100 members and 15 rounds.

## Partitions in turn

The download grows with the number of parameters that anybody touches, but only with the logarithm of how many members touch
each. So all members select within the same fraction of the partitions, at a higher density for the same upload.

| Period | G: loss, bits | S: loss, bits | Cluster, 20 members | Cluster, 4 members |
| --- | --- | --- | --- | --- |
| 1 | 3.093, 2.5 (3.092, 1.6 at period 2) | 3.461, 2.5 | 3.043, 1.16 | 3.484, 0.61 |
| 2 | 3.076, 1.6 (with later changes) | 3.470, 1.6 | 3.052, 0.93 | 3.492, 0.53 |
| 4 | 3.082, 1.0 | 3.490, 1.0 | | |

A bit is 8 s, and 10% more time is worth about 0.02. The period therefore pays only in a large consortium, and grows with the root
of the member count. On S at period 4 (96 stripes a round) one phase was unstable through the cluster: its divergence grew from 0.10 to
0.29 and the run ended at 3.829 against 3.795. Hence the minimum of 160 stripes. Admission enforces the partitions, or one
hostile member could restore the old download size.

## Quantizer

0.1.0 rounded entries above half a step up and the rest at random. Rounding up only the largest, in the proportion that preserves
the inner product, gave 3.094 against 3.193 on G at period 4 and the same gain. Part of that is the old rule's overshoot, which acts as a
20% higher gain; at period 2 on P the difference is under 0.01. For a very light member a purely deterministic rule fails: one level overshoots
the entry so far that error feedback takes it back in the next round. Its unit is therefore at most 4 median entries, and units become levels at random.

## Weights

Capping weights at the median instead of twice the median gained 0.005 (G), 0.004 (P) and 0.013 to 0.032 (4 members): more members
count, and all of them use their whole upload at level 1. [reserved-slots.md](reserved-slots.md) and the architecture page have the effect on exposure.

## Decay and delay

| Option | Change in loss |
| --- | --- |
| Decay only after a saved update | -0.008 (G), -0.019 (P); about half of that is its higher effective gain. **Kept** |
| Decay 0.3 instead of 0.5 at period 4 | about -0.01 (G) |
| Decay 0.75 instead of 0.25 | +0.014 (P) |
| Decay 0.7 instead of 0.4, cluster, 12 members | +0.015 |
| `step_ahead` 0, 1.2 instead of 0.5 | +0.009, +0.022 (P) |
| Train ahead of the version by 0.7 of the last delta | about -0.015 (G, period 4), 0.000 (G, period 2, by 0.4), up to +0.1 (P, by 1). Not kept |
| Train behind it, which is server momentum | no gain (P) |
| Anneal over 30% or 90% instead of 60% | +0.009 (20 members), +0.011 (cluster, 12 members) |

## Where the rest is lost

On P the best sparse run reaches 3.517 and whitened dense averaging 3.463. Dense averaging tolerates versions that move 0.5 nats;
the sparse run gets worse beyond 0.1, because an update of 0.32 bits per parameter carries a quarter of a delta's energy and the gain that makes
up for it adds noise that nothing removes. That is the rate-distortion limit rather than the selection: a perfect code would carry 36%.
The gap shrinks as the bits per trained token grow, from 0.05 on P (38 bits) to 0.01 on G (2,700).
