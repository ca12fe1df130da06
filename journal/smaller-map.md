# A map with half the factors

**Problem.** The map's products took 6.2% of each step. Members waited 20 s for its head, and its preconditioner then took half of their links, so that real rounds lasted 8 to 9 s for over a minute.
[A model of the recipe](preconditioner-precision.md#maps-that-can-be-downloaded) had favoured a threshold of 0.6 times the mean eigenvalue over 0.3.

| Rule | Result |
| --- | --- |
| Threshold 0.6 | Not run. A few dominant directions inflate the mean, and the condition number in `test_calibration.py` was 2.7, above its limit of 2.5 |
| **As many factors as with 0.6, and the lowest threshold from 0.3 that needs no more** | Chosen. Factors come in multiples of 16, so the lower threshold costs no product. That test passes unchanged |

**Wrong guess:** that the smaller map was one constant which could only remove factors. It also weakened the 16 factors that every tensor has anyway.

| pythia-14m, rank 32 | Before | After |
| --- | --- | --- |
| Values in the preconditioner | 1.70M | 0.80M |
| Products over a plain step, by the simulator's count | 6.19% | 3.54% |
| Download of the head; of the preconditioner, s | 20.0; 68.6 | 18.3; 30.9 |
| 40 real trainers, from `run create`: first step; median use of the preconditioner; version 8, s | 45; 142; 136, and 45; 149; 131 | 43; 93; 109 |

Most of the preconditioner now arrives during round 1, while the links are idle. Rounds have their normal length from round 3, not from round 9.

## Through a real cluster

Each row is one run of the simulator with seed 1, for 1,226 s. Differences below 0.003 mean nothing.

| Workload | Code | Products, s per member | Tokens | Validation loss | Test loss |
| --- | --- | --- | --- | --- | --- |
| `quick` | 0.6.0, two earlier runs | 69 | 2.04M | 3.7291; 3.7286 | 3.6760; 3.6746 |
| `quick` | `c5573136`, with the new bounds, step and quorum | 68 | 2.05M | 3.7310 | 3.6790 |
| `quick` | **That with the smaller map** | 40 | 2.10M | 3.7289 | 3.6690 |
| `quick` | `4d176800`, which also has [cheaper submissions](submission-cost.md) | 41 | 2.13M | 3.7288 | 3.6682 |
| `wide` | 0.6.0, an earlier run of 1,229 s | 42 | 1.04M | 2.9942 | 3.0286 |
| `wide` | `0a319334`, with the smaller map | 41 | 1.04M | 2.9978 | 3.0303 |

The map gives `quick` 2.6% more tokens and 3% more rounds. Its validation loss gains the 0.002 that this predicts. The test loss gains 0.010, for which one seed is no evidence.
Before it, the unreleased code was 0.002 and 0.004 above 0.6.0 in one run, which is at the limit of the noise. No cause was searched for.

The map of `wide` hardly changes, probably because the factor limit sets the threshold of a wide layer. **Its losses are 0.004 and 0.002 higher than 0.6.0's**, and still below DiLoCo's 3.0057 and 3.0361.
No run separates the map from the other changes there. `scale`, `tokens` and `long` were not simulated.

## The rest of the start

| Cost | Why it stays |
| --- | --- |
| 18 s for the head | Version 0 is in the map's coordinates, so no step is possible without the head. A plain copy of version 0 would be a larger download than the head. [Four factors](map-preconditioner.md) in place of 16 save 9 s, or 0.5% of the main job, and cost 0.002, or 2% |
| 4 s for the specification, and 3 s of the head for its JSON header | The emulation multiplies every message above 4 kB by 102, although these two do not grow with the rank or the width. Compressing them would gain nothing on a real link |
| 22 s for round 1 | A first delta needs a step and four probe passes, which take 1.3 steps. They set the member's rate |
| 13 s for round 2 | It waits for the slowest members, who have missed round 1. Without that they would miss four rounds in a row. The others train meanwhile |
