# The cost of the larger map in a training step

**Problem.** The map grew from 32 vectors to 256 factors per tensor, and the benchmark still built the small one. For SmolLM2-360M at rank 64
it now needs 71 GFLOP a step in float32, which is 0.5 s at the roofline of one Zen 5 core.

| Products of 64 rows with a map of width 960 and 2,560 | GFLOP/s on one thread |
| --- | --- |
| `torch.mm` (MKL) | 61, 59 |
| A 1x1 convolution, which would need no gradient code | 36, 40 |
| **oneDNN** | 118, 131 |
| bfloat16, with the map cast each time | 137, 186; not used, because its effect on learning is unknown |

With oneDNN, mapping all factors and their gradients takes 1.28 CPU seconds (0.96 to 1.32) against 1.83 (1.46 to 1.97), in five alternating runs on a
loaded machine. Batches of equal tensors now count the map's elements too, because stacking copies the map.

Whole steps in tokens/s, median and range of three runs, on the machines of [the manual](../docs/trainer-performance.md):

| | 4deb158, 32 vectors | 256 factors, MKL | 256 factors, oneDNN |
| --- | --- | --- | --- |
| SmolLM2-360M, bfloat16 | 78 (77 to 93) | 86 (81 to 86) | 79 (76 to 94) |
| SmolLM2-360M, float32 | 59 (58 to 64) | 53 (50 to 57) | 49 (45 to 52) |
| distilgpt2, bfloat16 | 550 (543 to 554) | 476 (385 to 579) | 508 (357 to 607) |
| distilgpt2, float32 | 338 (320 to 348) | 321 (293 to 321) | 305 (285 to 312) |
| distilgpt2, bfloat16, 8 threads | 2,279 (2,161 to 2,295) | | 2,058 (1,998 to 2,101) |

**The goal of no lower speed is missed**, by 8 to 16% in four rows. **A gain from oneDNN does not show in whole steps**: the expected 4% is below the
spread, and its median is lower in three rows of four. It is kept on the isolated measurement alone. Probes and evaluations still use `torch.mm`.

[Later work](step-cost.md) saved time elsewhere in the step.

A first series on an idle machine timed out in all six runs without output. That machine probably lacked bfloat16, as the next one of its kind did:
the [same wrong guess](trainer-throughput.md) as before.
