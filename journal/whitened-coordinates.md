# Whitened coordinates

**Problem.** 0.1.0 took its step sizes from the size of the initial adapter, which says little about the model's output.
Through a real cluster, as a share of tuned dense averaging's improvement: 1.02 on the workload that it was tuned for, 0.95
with 64 steps, and -0.02 on pythia-14m, which is 300 times as sensitive as distilgpt2. At about 240 steps a round the default
rate gave 0.56 of the improvement of a fifth of that rate.

## Earlier evidence

A model of the recipe without a cluster (158 runs, one seed, settings chosen per workload on the reported split) trained,
selected and merged in coordinates that whiten each layer's input and output gradient, and steered by KL divergence. Test loss:

| Workload | Base | 0.1.0 | Whitened and steered | Dense | DiLoCo | Dense, whitened |
| --- | --- | --- | --- | --- | --- | --- |
| distilgpt2, 100 members, 30 rounds, 100x | 3.979 | 3.131 | 3.011 | 3.151 | 3.114 | 2.968 |
| `steps` | 3.547 | 2.834 | 2.666 | 2.779 | 2.721 | 2.621 |
| `sensitive` | 4.256 | 4.320 | 3.401 | 3.469 | 3.407 | 3.373 |
| `large` | 2.675 | 2.311 | 2.290 | 2.352 | 2.302 | |
| `few` | 3.979 | 3.595 | 3.365 | 3.222 | | |

From a 17-round run at 3.138: no whitening 3.341; only the diagonal 3.271; 4 eigenvectors 3.196; calibration on the demo's
contracts 3.154. 96 eigenvectors, Muon, unequal rates for A and B, and selection by the partner factor's norm did not help.

## Options tried here

That model, extended, with the output layer cut to the 6,144 most frequent tokens for speed. Validation loss, one seed, so
differences below 0.005 mean nothing, and the losses cannot be compared with the simulator's. *G* is distilgpt2 with 100
members, 8 steps of 64 tokens and 14 rounds; *P* is pythia-14m with 20 members, 48 steps of 128 tokens and 10 rounds.
Each cell is the change from the run without that option; negative is better.

| Option | G | P | Kept |
| --- | --- | --- | --- |
| Calibrate on 16,384 tokens of real contracts, not on 2,500 of model-written text | -0.001 | -0.004 | no |
| The same with 64 eigenvectors | | -0.008 | no |
| Start A from random combinations of the calibration inputs | -0.011 | -0.006 | **yes**; -0.018 on SmolLM2-360M |
| Start A from the gradient's leading singular vectors | -0.004 | -0.002 | no |
| Sampled targets (Fisher) instead of the true next token | | -0.001 | **yes**, since it needs no labels |
| Twice the scale for layers that narrow | -0.009 | -0.004 to -0.006 | **yes**, as a share by the wider side |
| Half the scale for attention | +0.004 | +0.008 | no |
| Scale rising, falling with depth | 0.000, +0.001 | +0.001, +0.006 | no |
| A three times larger | +0.012 | +0.022 | no |
| Shrink the eigenvalues to the tail's mean, not to the 32nd | +0.002 | -0.001 | no |
| Input power 0.75; output power 0.25 | +0.003; -0.003 | | no |
| Precondition each factor's gradient by its partner's Gram matrix | -0.004 | -0.002 | no: needs a hook in every optimizer |
| One second moment per tensor instead of AdamW's | | +0.057 | no |

**Wrong guesses.** That 2,500 tokens of generated text would be too few: a varied text with headings, tables and signatures is
as good as real contracts, where the demo's repetitive ones cost 0.016. That the gradient's singular vectors would be the best start.
That more rounds were what was missing: whitened dense averaging on P reaches 3.463 in 10 rounds and 3.452 in 80 with the same
tokens, so the workloads are limited by data.

## Heads

Clause classification through a real cluster, 20 rounds, validation loss from 3.64:

| Rule | Loss |
| --- | --- |
| Every layer equally sensitive | 1.96 |
| The hidden layer of the head 1,000 times less (the first guess at the culprit) | 2.22 |
| The head 30 times more | 1.64 |
| The head 3 times more, and LoRA 0.03 times | **1.58** |
| 10 and 0.01 | 1.64 |

A new head is nearly zero, so at calibration the layers below it hardly affect the logits; five rounds later they do. The two
factors were chosen on this one task.

## Mechanism

- *Parametrizations*, so that the optimizer holds the run's coordinates. The alternative was to keep plain weights and wrap
  `optimizer.step` with global hooks. That breaks closures, and clips private gradients in the wrong coordinates.
- *Three streaming passes* of subspace iteration keep 80 numbers per feature. Storing the samples, as the earlier model did,
  ran out of 32 GB on a 360M model.
- *The adapter file stays plain PEFT*, and `run create` inverts the map, so that a tool which ignores the map file gets a correct model.
