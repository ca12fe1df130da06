# The cost of a submission

**Problem.** In [the main job](where-the-time-goes.md), a trainer submits after every step of 128 tokens, and spent 13.5 to 16% of its main thread outside its steps.
The goal was 4%, without a later submission. **It is missed:** the figures below add up to about 7% for that job.

**Method.** Old and new trainers ran side by side as members of one run of [benchmarks/consortium](../benchmarks/consortium/README.md), on four shared cores of a loaded Sapphire Rapids.
The figures are the main thread's processor time in each function, from a member's third step on. The old code is `c5573136`.

## Each change by itself

66 emulated trainers of `scale`, half of them new, in one run of 260 s and 45 versions. A step took 170 ms with cold caches. Two earlier runs with 20 members gave 10.7 and 10.3% for the old
sum, and one gave 5.5% for the new one with shrinkage in every round.

| Part | Change | Before, ms per submission | After |
| --- | --- | --- | --- |
| Start point, norms, rounding | They share one flat copy of the change, and the start point becomes the reference without a copy. Before, each gathered the 48 tensors again | 6.2 | 3.7 |
| One shrinkage | It works in place on strided views of that copy, and inverts by six small products instead of LU | 7.5 | 2.6 |
| Share of the changes that are shrunk | In a large roster, a random share at full strength | 1 | 0.34; 0.43 by calculation |
| `training.json` | Overwritten in place, not renamed | 0.73 | 0.11 |
| The position's checkpoint | Overwritten in place, not truncated | 0.43 | 0.21 |
| Starting the request | One thread instead of two | 0.38 | 0.23 |
| Checks of the model | Loops in C | 0.53 | 0.46 |
| The delta's file; the curves | None | 0.57; 0.26 | 0.52; 0.26 |
| **All but probes and evaluation, over the steps' time** | | **10.3%** | **4.4%** |
| Measurements of the divergence, of 0.75 steps each | In a large roster, at steps 1, 16, 256, 512 while it is within its limit, instead of 1, 4, 16, 64, 128 | 56 in 642 steps | 29 in 736 |
| Evaluations, of 0.46 steps each | In a large roster, half as many from version 8 on | 59 | 34 |

A first step that exceeds its plan is now scaled before its divergence is measured, where it was measured before and after. Only a unit test counts that.

**For the main job, by calculation:** 228 steps per member have 4.5% of routine work, about 3 measurements (1.0%) and 9 evaluations (1.8%), which is 6.8% of the thread's time.
The same calculation gives 13.2% for the old code, and 400 trainers measured 13.5%. No step became faster.

**Roofline.** A submission without shrinkage still makes ten passes over the 1.6 MB vector, of 0.07 to 0.47 ms each after a step, and 2.5 ms in all.

## Learning

The first two rows change only rounding errors; the inverse is within 1e-5. The rarer shrinkage and measurements change the updates, so they apply only from 64 members on.
`quick` through a real cluster, 1,226 s, seed 1, one run each, without the scaling before a measurement, whose case did not occur in the old run:

| | Validation loss | At rounds 40, 80, 120, 160 | Divergence between versions: mean; largest | Probes; shrinkage, s |
| --- | --- | --- | --- | --- |
| Old | 3.7327 | 3.945, 3.871, 3.804, 3.753 | 0.0067; 0.023 | 18.6; 12.7 |
| New | 3.7311 | 3.943, 3.868, 3.806, 3.753 | 0.0067; 0.017 | 8.5; 7.4 |

The difference is within the noise. `wide`, `scale` and source code, on which [shrinkage matters most](singular-value-shrinkage.md), were not run.

- **Shrinkage.** With the planned strength s, a change is shrunk at strength 1 with probability 2s / (1 + s). A direction with five times the mean squared singular value then loses as much in the members' mean.
  At s = 0.25, one with twenty times loses 30% instead of 48%. The simulator counts the inverse's products, so it charges 30% more for one shrinkage, although that takes less time.
- **Measurements.** In the old run the limit bound in 4 to 7% of the measurements up to step 16, and in none of the 203 later ones, whose median margin was a factor of 2.7 to 3.
  A member for which it binds keeps the old schedule.
- **Evaluation.** Nominations and pauses need a majority of all voters, so a sample of the members would have weakened them. All members instead evaluate half as often, and twice as often as before
  after a score that can count towards a pause. A pause comes no later, except by one version where every version was evaluated. **The cost:** a warning can take twice as long, and the best version, which is
  delivered if the last is rejected, can be twice as old.

## A 40M adapter, without emulation

SmolLM2-360M at rank 66 without a map, one thread, steps of 256 tokens and 2.5 s. One old and one new `sparsemerge-train` were the two members of each of three runs, so every change was shrunk.

| | Old | New |
| --- | --- | --- |
| Outside the steps, without probes and evaluation, s per submission | 0.79, 0.76, 0.79 | 0.56, 0.57, 0.54 |
| Of that, shrinkage | 0.38, 0.36, 0.36 | 0.25, 0.27, 0.25 |
| Peak memory, GiB | 4.8, 4.9, 4.7 | 4.8, 4.8, 4.9 |

One copy of this vector takes 0.03 s. `python/benchmarks/submission.py` takes 0.27 s without shrinkage and 0.44 s with it. At one such step per submission that is still 18% of the time.

## The small files

Neither was ever synced, and one write of 512 bytes survives a kill as the rename did. ext4 began their write-back at once after a rename or a truncation, and now does so within about 30 s,
as for the position itself. A power loss can therefore repeat that many seconds of passages. The privacy ledger and the checks of the contracts are unchanged.

## What failed, and wrong guesses

| Attempt | Result |
| --- | --- |
| Chunks of 2^17 values, which fit the L2 cache | 6.7% instead of 5.5%: the shrinkage took 4.4 ms instead of 2.7, and the other passes gained nothing |
| Cholesky or NumPy for the 48 inverses | 0.9 and 2.3 ms, against 1.2 for `torch.linalg.inv` and 0.06 per small product |
| Seeding the choice of a shrinkage with the relative rate | Members whose correction is clamped have equal rates, and chose alike. The seed is the change's norm |
| Thinning the measurements only at a margin of 2 | 20 members have 2 to 5, but 100 have 1.4 in their first steps, so it would rarely have applied. Not built |
| The corpus checks of 0.7.0 were suspected | They run in other threads, and the main thread's share did not rise |

## What stands in the way

| Not built | Would gain | Why not |
| --- | --- | --- |
| A quarter of the evaluations instead of half | 0.4% | Pauses would be later |
| No early evaluations; the base loss in place of version 0's | 0.6%; 0.2% | Runs overshoot early. A caller's `evaluate` would be called differently |
| Parameters as views of one flat vector | 0.5% | It replaces the storage of a caller's tensors |
| A divergence in parts of 4 rows | 13 ms instead of 19, of a measurement's 107 | 0.06% |

All of them together would leave about 5%. The rest is memory traffic that only a fused kernel avoids, or a later submission.
