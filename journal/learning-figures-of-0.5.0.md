# Learning figures of 0.5.0

From `sparsemerge-simulate` through a real cluster, before previews, the preconditioner and the [larger, annealed change](delay-limits-the-step.md).
`research/results/0.5.0/sparse.jsonl` has the runs.

## Time to DiLoCo's loss

Members train on fresh legal text, with rank 32 and sequences of 128 tokens. Their speeds and sizes span 4x. Times are on the
[simulator's clock](../docs/simulator.md#the-clock), which scales the measured transfers to 40M parameters at 5 Mbit/s. DiLoCo is tuned for each workload on the
validation split, is charged 2 bits each way, and keeps the loss of float32. Losses are test losses, and means of three seeds.
They were measured on 0.5.0, which damped oscillations for only 256 rounds, and whose simulator sampled with replacement.

| | `quick` | `scale` | `long` | `tokens` | `wide` |
| --- | --- | --- | --- | --- | --- |
| Base model | pythia-14m | pythia-14m | pythia-14m | pythia-14m | distilgpt2 |
| Members; sequences per step | 100; 1 | 400; 1 | 40; 1 | 16; 8 | 100; 1 |
| Loss of the base model | 4.186 | 4.186 | 4.186 | 4.186 | 3.614 |
| DiLoCo: loss; time | 3.675; 3,680 s | 3.584; 5,520 s | 3.524; 27,600 s | 3.589; 2,232 s | 3.038; 3,680 s |
| sparsemerge: loss; time | 3.669; 1,612 s | 3.589; 2,480 s | 3.521; 12,100 s | 3.582; 886 s | 3.032; 1,524 s |
| **Speedup** | 2.28 | not reached at 2.23 | 2.28 | 2.52 | 2.42 |
| Speedup over DiLoCo with overlapped transfers | 1.79 | not reached at 1.81 | 1.77 | 1.99 | 1.89 |
| Improvement over DiLoCo's, at equal tokens | 1.10 | 1.04 (two seeds) | not measured | 1.09 | 1.13 |

- **The goals of 3 times, and of 2 times over overlapped DiLoCo, are missed.** On `quick`, the map's download takes 5% of the time, its multiplications 9%, and probes and shrinkage 2%.
  The rest is the [delay of the residual and of the pipeline](one-step-size-rule.md#where-the-rest-is-lost).
- `scale` reaches 3.561 in 3,605 s (two seeds), so its speedup is between 1.5 and 2.2.
- At equal tokens, `quick` gets 0.96 of the improvement of uncompressed DiLoCo in the same coordinates (one seed).
- Most of DiLoCo's searches still have a setting at an edge, which favors sparsemerge. Overlapped DiLoCo has one to three seeds.
- No honest member's weight was limited in any of these runs. [Screening](../docs/screening.md#results) has the cost of hostile members.

The next runs are `quick` with 40 members and one seed, and DiLoCo has the best of three learning rates. No default was chosen on the first two.

| | Base loss | DiLoCo in 3,680 s | sparsemerge | Speedup |
| --- | --- | --- | --- | --- |
| pythia-70m on the legal text | 3.528 | 3.094 | 3.103 in 1,455 s; 3.086 in 1,620 s | between 2.3 and 2.5 |
| pythia-14m on the source code of Python packages | 3.463 | 3.060 | 3.070 in 1,597 s; 3.053 in 1,879 s | between 2.0 and 2.3 |
| pythia-14m on Go's source code | 2.916 | 2.576 | 2.586 in 1,650 s | not reached at 2.2 |

## Against centralized training on repeated data

16 members, whose sizes span 40x, train on the middle characters of each CUAD contract, with `--sequence-length 128 --step-seconds 3.75`. `--baseline centralized` has at most the run's tokens,
and the best of four settings on the validation split. The *small* model is a GPT-NeoX with two layers of width 128 and a vocabulary of 2,048, pretrained on 4.6M tokens of the ToS;DR corpus.
The rule for repeated data was chosen on the validation splits of these and similar workloads. Losses are test losses.

| | pythia-14m | Small | Small, less data |
| --- | --- | --- | --- |
| Characters per contract; rounds; seeds | 2,400; 300; 1 | 2,400; 400; 3 | 1,100; 400; 2 |
| Centralized: rate; batch; share of the run's tokens | 0.0007; 8; 0.63 | 0.006; 4; 1 | 0.006; 4; 0.72 |
| Loss: base model; centralized; sparsemerge | 4.343; 3.792; 3.802 | 3.910; 3.423; 3.462 | 3.947; 3.575; 3.594 |
| **Improvement over centralized training's** | 0.98 | 0.92 | 0.95 |
| Memorization: centralized; sparsemerge | 0.49; 0.54 | 0.53; 0.26 | 0.66; 0.21 |

Memorization is how much further the loss of the smallest quarter of the members falls on their training data than on their test data, in nats.
**The goal of 0.97 is missed on the small model.** About half of the gap in the second column is data that large, slow members do not reach in the run.
The first column was measured with damping that ended after 256 rounds.

## Short runs on repeated data

These runs have 8 to 40 blocking rounds on the [Contract Understanding Atticus Dataset](https://www.atticusprojectai.org/cuad) (The Atticus Project, CC BY 4.0),
and one seed. `labels` was measured on 0.5.0 and the others on 0.4.0, which had other rules for repeated data.

| Workload | Base model | Members | Rounds | Improvement over DiLoCo's, at equal tokens |
| --- | --- | --- | --- | --- |
| `many` | distilgpt2 | 200 | 40 | 1.025 |
| `steps` | distilgpt2 | 20 | 20 | 1.022 |
| `few` | distilgpt2 | 4 | 8 | 1.030 |
| `sensitive` | pythia-14m | 100 | 30 | 1.033 |
| `large` | SmolLM2-360M | 12 | 20 | 1.042 |
| `labels` | distilbert, clause classification | 50 | 40 | 1.018 |

On `labels`, plain dense averaging is better than DiLoCo, and sparsemerge gets 0.992 of its improvement.
On `steps`, 18 of the 20 members end with a better model than they would train alone. **That misses the goal of 95%.**
