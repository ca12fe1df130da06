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

RESULTS

## The rest of the start

| Cost | Why it stays |
| --- | --- |
| 18 s for the head | Version 0 is in the map's coordinates, so no step is possible without the head. A plain copy of version 0 would be a larger download than the head. [Four factors](map-preconditioner.md) in place of 16 save 9 s, or 0.5% of the main job, and cost 0.002, or 2% |
| 4 s for the specification, and 3 s of the head for its JSON header | The emulation multiplies every message above 4 kB by 102, although these two do not grow with the rank or the width. Compressing them would gain nothing on a real link |
| 22 s for round 1 | A first delta needs a step and four probe passes, which take 1.3 steps. They set the member's rate |
| 13 s for round 2 | It waits for the slowest members, who have missed round 1. Without that they would miss four rounds in a row. The others train meanwhile |
