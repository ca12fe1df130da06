# Tuning the baselines for each workload

## Problem

The baselines of 0.1.0 were tuned on one workload, and the research code repeated top-k, the grid and the bounds with
outdated defaults. A ratio against an untuned baseline says nothing. `research/` now only runs the simulator, and
`python -m research.report` prints each search's outcome from `research/results/`.

## The search

One run of all six workloads costs about 5 core-hours, so a full grid (243 settings for DiLoCo at three values each) was
out of reach. Shorter proxy runs were not tried, because the best schedule depends on the length. The search changes one
setting at a time on the validation loss of seed 1: first the rate, the server step and the momentum, then annealing and
warm-up. It ends when a lower and a higher value of each setting have been tried. That is weaker than a local optimum,
since those values may have been tried beside an earlier best. Some cases that change two settings were added to the
search's own. Dense averaging and DiLoCo took 9 to 17 settings per workload. AdamW's betas (0.8, 0.99) were not searched.

- **The optima are flat.** On `many`, every tried neighbor of the first guess was within 0.03 of it, for an improvement of
  0.7. The exception is the server step: 2.4 diverged on `steps` and `sensitive`, where 1.9 was best.
- **Warm-up had handicapped DiLoCo.** On `many`, 0, 1, 4 and 8 rounds gave 3.298, 3.300, 3.307 and 3.312.
- **Momentum needs members.** DiLoCo beat dense averaging by 0.067 with 200 members and by 0.029 with 20 (`steps`). It
  tied with 12 and with 4.
- **Wrong guess:** the first rates for `dense-whitened` were 2 to 3 times too low on `many` (3.238 against 3.187) and
  `sensitive` (3.743 against 3.684). Stopping there would have shown the sparse run within 0.97 of it on both.

`dense-whitened` is the least tuned: a fixed rate and the server step only, with one schedule. Its best on `many` is at the
edge of the search, and its step-size control was not tried. A better setting would lower the ratios against it. Its
weights are capped at the median, while a run of four members has equal weights.

## Two bits

With float32 DiLoCo's settings and seed 1, `diloco-2bit` kept 0.978 of its improvement on `many`, 0.992 on `steps`, 0.987 on
`few`, 0.973 on `sensitive` and 0.954 on `labels`. Granting it the float32 loss therefore favors it slightly.

## The simulator's speed

Products with the frozen weights are 51 to 69% of a step. PyTorch packs a weight for oneDNN in every product, and uses MKL
for float32, which ran at less than half of oneDNN's rate on this AMD EPYC. Tokens per core-second, the median of three
steps after a first one, on a loaded machine and not alternated:

| Model, tokens per pass | Before | Packed once |
| --- | --- | --- |
| distilgpt2, 512 | 420 | 449 |
| distilgpt2, 64 | 375 | 509 |
| pythia-14m in float32, 512 | 1,228 | 1,968 |
| SmolLM2-360M, 256 | 102 | 102 |

With packed weights, batching members gains nothing on a CPU, so a pass now has 256 tokens and not 512. Three rounds of
`large` with 8 workers, 12 agents and the cluster peaked at 23 GiB.

## A trap

The split orders contracts by a digest of their text. Removing soft hyphens in the reader changed ten CUAD contracts and
with them all three splits. The reader now leaves JSON Lines text as 0.1.0 did, and both the report and `--baseline-report`
refuse runs whose initial losses differ. CUAD splits into 407, 49 and 49 contracts with none in two splits; one of the 512
test sequences of 64 tokens also occurs in a training contract.
