# A larger map that downloads faster

**Problem.** On fresh data, 0.3.0 reached only 0.95 to 0.97 of tuned DiLoCo's improvement once a run had 30 or more tokens per adapter
parameter. An earlier model of the recipe showed that whitening all of each layer, not 32 eigenvectors, was the largest single gain on `quick`
(3.687 to 3.649; 64, 128 and 256 eigenvectors gave 0.020, 0.026 and 0.032 of the 0.038). But that map was six times the dense adapter,
or 1,500 s on the scaled clock. It suggested that members compute most of the map themselves: a private map of 128 eigenvectors gave 0.023.

**Method.** Figures are validation losses, one seed, so differences below 0.003 mean nothing. *Model* is a model of the recipe without a cluster, with a
sampled softmax (0.003 worse than the full one), the product's quantizer, and a clock that charges the measured entropy of each delta and of the map.
Each run lasts a third of DiLoCo's time. *Cluster* is `sparsemerge-simulate`.

## Shared or private

| Option | Cost | Outcome |
| --- | --- | --- |
| Members gather statistics while they train | 15 to 30% of a step on pythia-14m (calculated), and a member of `quick` sees only 20,000 tokens in the whole run | Not built |
| Members calibrate before round 1 | 16,384 tokens are 128 steps, about what the median member takes in the run | Not built |
| Eigenvectors in float16 | 140 s for 32 of them | Replaced |
| **Factors `sqrt(eigenvalue / threshold - 1) * eigenvector` on one grid, entropy-coded** | 55 to 90 s for a quarter to a half of every layer | **Kept** |

One grid gives each factor bits in proportion to the logarithm of its eigenvalue, which is what it needs. The rounding error of a factor is a third of the threshold,
in a random direction. The wrong guess was that the leading eigenvectors need a fine grid: at step 1, rounding cost 0.001.

| Model, `quick`, download charged | Download | Loss |
| --- | --- | --- |
| Threshold 0.1 of the mean eigenvalue, step 2; 3; 5 | 163; 122; 75 s | 3.748; 3.751; 3.757 |
| Threshold 0.3, step 2 | 87 s | 3.736 |
| Threshold 0.6, step 2; 1.2 | 44; 67 s | 3.742; 3.739 |

Once the multiplications are charged too (9% of a 128-token step at threshold 0.3, 6% at 0.55), the optimum is flat: 3.7548 and 3.7526 through the cluster.
The smaller map leaves sharper directions, and `tokens` oscillated with it at a high gain. On `long`, the full map at threshold 0.1 gained about 0.01 in the model.

For a width of 4,096 the map has 8 factors per unit of rank, at most 256. It then takes 8 times the adapter's memory, and up to 2,048 operations per adapter parameter and step.

## The size of A

A used to have rows of a fixed norm, so its entries shrank with the width. On distilgpt2, runs diverged once B had grown beyond A: the sensitivity to a random
step rose from 730 to 5,000 within 30 rounds. A now has one size at every width. A smaller A learns its subspace sooner:

| Model; root mean square of A | 0.025 to 0.03 | 0.06 | 0.09 to 0.1 |
| --- | --- | --- | --- |
| `wide` | 3.014 | 3.023 | 3.033 |
| `quick` | | 3.740 | 3.746 |
| `scale` | | 3.658 | 3.652 |

Halving the first layer's step changed nothing on `quick` (3.7402 against 3.7400) and did not prevent that divergence, so it is deleted.

## What did not pay, in the model on `quick`

| Change | Effect on the loss |
| --- | --- |
| Calibrate on the training text, not on sampled text | -0.006, and -0.003 on `wide`. `--public-text` offers it |
| Sample at temperature 0.8 | +0.003 |
| Eigenvectors as coordinate axes; powers 0.35 and 0.65 in place of 0.5; shrink the top input direction further | 0.000 to +0.001 |
| Steps that rise or fall with depth, or differ between the kinds of MLP layer | 0.000 to +0.003 |
| Start A nearer to the leading input directions | -0.001 |
| Precondition each factor's gradient by its partner's Gram matrix | 0.000 to -0.005; -0.003 on `scale`, -0.002 on `long`. Not worth a hook in every optimizer |
