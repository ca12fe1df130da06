# Update encoding and validation

This entry describes 0.1.0, whose assembly [was later deleted](codec-in-go.md).

## Problem

400,000 entries must fit 533,333 bytes, which is 10.66 bits each. Uniform indices at 1% need 8.08 bits and the sign 1,
so 1.6 bits remain for the magnitude. An agent that exceeds the limit drops entries, so every wasted bit costs learning.
Every upload is decoded twice on the servers, in admission and in the merge.

## Size

Bits per entry, with framing, on real updates: distilgpt2 with a rank-32 adapter (2.36M parameters) in the vectorized
simulation. "Independent" is the entropy of the dense vector if its coordinates were independent and identically distributed.

| Update | Entries | Rice | tANS, one table | tANS, 8 contexts (chosen) | Independent |
| --- | --- | --- | --- | --- | --- |
| 400 members, round 4, heaviest | 21,706 | 12.54 | 10.03 | 9.93 | 10.12 |
| 400 members, round 4, median | 24,772 | 10.55 | 8.18 | 7.93 | 9.01 |
| 400 members, round 8, heaviest | 21,720 | 10.81 | 9.94 | 9.86 | 10.05 |
| 400 members, round 8, median | 24,772 | 10.43 | 8.47 | 8.25 | 9.01 |
| 400 members, round 8, second lightest | 1,995 | 14.97 | | 14.01 | 12.65 |
| 20 members at 3.5%, round 12, heaviest | 69,285 | 10.73 | 8.38 | 8.34 | 8.41 |

- Rice codes with one parameter per segment were the first version. They lose twice. Gaps are clustered, not geometric.
  And a member's magnitudes peak near its weight, not at 1, while a median member sends almost only 1 and still pays a bit.
- Transmitted tables gain 0.9 to 2.5 bits by themselves, and the context 0.04 to 0.26 more. Huffman codes were not built:
  they cannot go below one bit for the magnitude.
- Context variants, on the round-4 median: moving average with weight 1/4 7.93 (chosen), 1/2 7.95, 1/8 7.96, previous gap only 8.03.
- Framing is about 6 bytes per partition. It matters only for the lightest members, who are far below the limit.
- On synthetic updates with known entropy the excess is 0.06 to 0.09 bits at 40M, 0.14 with hot layers, 0.23 with hot rows,
  and 0.21 at 2.36M (`TestUpdateSizeIsNearTheEntropy`).

## Speed

Nanoseconds per entry on one vCPU of an idle AMD EPYC (Zen 5) machine, 400,000 entries of 40M.

| Attempt | Before | After | Kept |
| --- | --- | --- | --- |
| Entry loop in assembly with BMI2 (validation) | 11.0 | 8.9 | yes |
| Prefetch all 32 KiB of an update's tables before each segment (merge) | 11.7 to 12.1 | 11.5 to 11.9 | no; commit `2a4756f` |
| Batches of 32 updates per partition against single updates (merge) | 14.0 to 15.9 | 11.7 to 12.1 | yes |

Wrong guesses, both made from profiles on an overloaded machine:

- The merge loop took 22 ns there against 7 in validation, so cold tables looked like the cause. On an idle machine the
  difference is 3 ns and prefetching changes nothing.
- The encoder spent 60% of its time grouping entries by partition, which looked like cache misses. Reading the entries in
  flat order instead did not change the time beyond noise (70 to 87 ns under load, 35 idle). It stayed because it is shorter.

Validation is at about twice its limit. One entry is a chain of about 14 dependent cycles (history, table address, table
load, class), or 4.5 ns. Breaking the chain needs eight segments in vector lanes, with four gathers per step and lanes of
unequal length. The estimate was 3 ns less per entry, which is 2.4 ms of the 40 ms of server CPU that an update may cost.
It was not built.

## Hostile input

The entry loop does not branch on bad values. It accumulates the last index, the OR of the magnitudes and the bit count
in 64 bits, and the caller checks them before any entry is used. An entry takes at least its sign bit, so the declared
count is checked against the segment's size before anything is allocated.

Each fuzz target ran for 11 minutes on one worker at commit `e78972d`, with the final formats. None found a failure.
The codec targets also require the same outcome from the assembly and the portable code.

| Target | Executions |
| --- | --- |
| `codec.FuzzUpdate` | 3.3M |
| `codec.FuzzDelta` | 2.0M |
| `codec.FuzzBlock` | 2.0M |
| `weights.FuzzCheckpoint` | 7.8M |
| `aggregator.FuzzBatch` | 1.2M |
| `aggregator.FuzzSums` | 1.8M |

To check that `docs/encoding.md` is exact, a throwaway Python decoder was written from its pseudocode. It reproduced the
partitioning, update, checksum, delta and weights-digest vectors.
