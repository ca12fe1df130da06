# Delta encoding

This entry describes 0.1.0, whose assembly [was later deleted](codec-in-go.md).

## Problem

A 40M-parameter delta takes about 20 s on a 5 Mbit/s link, so 1% of its size is worth 0.2 s per round: more than the whole
CPU time of publication. But the leader must verify, encode and apply it in about 0.15 s on 4 cores, or 15 ns per sum.
The first version, Rice codes per stripe, was larger than the order-0 entropy and took 1.5 s to publish.

## What the data looks like

Real sums of distilgpt2 at rank 32 with 240 unequal senders, from the vectorized simulation. Drawn as matrices, they show
stripes along the rank: a feature (a column of A, a row of B) is busy or quiet in all 32 components, and the components'
signs are correlated. Conditional entropies of round 3, in bits per sum, before any coder existed:

| Model | Bits | Note |
| --- | --- | --- |
| Order 0 | 3.359 | |
| Scale per tensor | 3.204 | |
| Scale per stripe of 1,024 | 3.185 | |
| Moving average of the previous 32 in flat order | 3.185 | no better than the stripe; over 8 it is worse (3.200) |
| Scale per rank component | 3.189 | |
| The same, times the feature's magnitudes so far | 3.090 | needs the whole tensor, not shuffled stripes |
| Plus linear prediction from the feature's earlier components, rounded | 3.012 | without the coefficients' cost |
| Plus the prediction's fraction and size as context | 2.933 | 2.97 with coefficients and tables |

With 12 senders, rounded prediction alone was worse than none (1.167 against 1.139): the spike at zero moves away from
symbol 0. The prediction's class must be part of the context.

This decided the architecture. The plan had been to concatenate the aggregators' partitions into the delta. A partition
holds shuffled stripes, which limits the model to the stripe scale. So the leader decodes the partitions and encodes
again in flat order. That costs it 3.2 ns per sum (32 ms on 4 cores) and 4 bytes of memory per parameter, and saves 2 to
8% of the download (0.3 to 2 s). It also makes the published bytes independent of the aggregators.

## Result

Bits per sum, whole files:

| Senders, round | Rice | Order-0 entropy | rANS, stripe scale | rANS with shapes (chosen) |
| --- | --- | --- | --- | --- |
| 240, round 1 | 2.549 | 2.675 | 2.075 | 1.972 |
| 240, round 3 | 3.429 | 3.359 | 3.228 | 2.980 |
| 240, round 9 | 2.751 | 2.747 | 2.612 | 2.505 |
| 240, round 8 of a second run | 2.758 | 2.755 | 2.623 | 2.523 |
| 240, round 24 of a second run | 2.624 | 2.575 | 2.502 | 2.461 |
| 120, round 24 | 2.168 | 2.105 | 2.042 | 2.007 |
| 120, round 40 | 1.896 | 1.838 | 1.805 | 1.795 |
| 12 at 3.5% density, round 20 | 1.362 | 1.028 | 1.020 | 1.013 |

The model was designed on round 3 of the first run and on the 12-sender run; the other runs were seen afterwards. The
gain shrinks as training converges: the design data promised 11% below the order-0 entropy, and a middle round gives 4%.
Late sums are mostly the independent noise of top-k selection, and only a coarser grid or a lower density removes that.

Each part changed alone, on rounds 3 and 9 of the first run (2.980 and 2.505):

| Change | Round 3 | Round 9 |
| --- | --- | --- |
| No linear prediction | 3.118 | 2.546 |
| No adaptation to the feature's scale | 2.996 | 2.539 |
| A fixed prior of 4 rows instead of one estimated per matrix | 2.985 | 2.511 |
| 10-bit frequencies | 2.988 | 2.510 |
| 12-bit frequencies (twice the table memory) | 2.978 | 2.504 |

Tried in a numerical model of the coder (2.982 on round 3), and dropped:

| Idea | Bits |
| --- | --- |
| Coefficients in eighths, or in thirty-seconds, instead of sixteenths | 2.985, 2.988 |
| Clip the predictor's inputs at 2 or 3 standard deviations, against heavy members' spikes | 3.001, 2.994 |
| Fit the coefficients on every fourth feature | 3.005 |
| Scale in quarter octaves, or in octaves, instead of halves | 2.980, 2.991 |
| Add the neighbouring features' magnitudes to the scale | 2.979 |
| Add the prediction's size to the scale | 2.979 |

Prediction realizes only 40 to 70% of the Gaussian coding gain, hence `predictionEfficiency`; values from 0.35 to 0.8 give
the same size within 0.003. The previous round's delta as the only context gains 0.08 bits over order 0 at round 9, of
which 0.06 come from its magnitudes, which the scale model sees too. It would also force members to keep a delta beside
every checkpoint, so it was dropped.

Weak spot: at a standard deviation of 12 (about 10,000 senders), 11-bit frequencies cost 1.4% over the entropy. Sums
more than 127 from their prediction are escaped at a cost of about 3 bytes.

## Speed

All arithmetic of the model is 16-bit and runs along a row, and rANS has 32 interleaved states, so that AVX2 handles 8 or
16 sums per instruction. Nanoseconds per sum on one vCPU of an idle AMD EPYC (Zen 5) machine:

| Stage | Portable Go | AVX2 |
| --- | --- | --- |
| Encode with shapes | 31.8 | 3.1 to 3.3 |
| Decode with shapes | 15.3 | 2.1 |
| Encode a partition | 13.3 | 2.0 to 2.1 |
| Decode a partition | 10.6 | 1.4 |
| Checksum and norm | 1.45 | 0.23 |

The encoder's division by the frequency is a float32 division with one correction step; the quotient is below 2^20, so
the result is exact. The leader decodes its own delta once more to apply it (21 ms on 4 cores). Applying the sums directly
would save that time, but then nothing would prove that the published bytes decode to the signed digest.

What remains in the agent is mostly SHA-256 (2.6 ns per weight) and the decoder; the float32 addition is bound by memory.

## One format

The encoder of format 1, with its prediction from tensor shapes, was deleted with protocol level 1. Runs with a coordinate map and 40 or more
members already used format 2. By the table above, 12 senders lose 0.7%, and 120 to 240 senders without a map 1 to 8%. The decoder stays for stored versions.
