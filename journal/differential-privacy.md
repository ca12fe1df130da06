# Differential privacy at the member

## Accounting

Batch sizes follow the training time, the operator can add rounds, and members miss rounds, so the parameters are adaptive.
Opacus's PRV accountant assumes fixed ones. A Renyi filter at one order does not, and makes the ledger a sum. At 50,000
contracts, batch 256 and 400 steps it needs noise 0.55 for epsilon 8 and 0.77 for epsilon 3.

A round is charged at its hand-over. Charging at its start is simpler, but a trainer that keeps crashing would spend the budget on nothing.

Opacus's hooks do not see the fused LoRA kernel or the coordinate map. One backward pass per example is exact for both.

Review found four leaks around a correct mechanism: step-size control counted the sampled batch's tokens; a round could
stop by time; the residual of earlier ordinary rounds left inside private updates; and buffers left without noise.

## Steps and rate

pythia-14m, 200 members, 12 rounds, noise as for epsilon 8 and 50,000 contracts, one seed each. With 64 sequences a round, the
validation loss after 3 rounds (from 5.015) was 4.846 for one step at rate 0.005, 4.744 at 0.015, and 4.825 for four steps at 0.008.

The other settings were compared with a cheaper surrogate: 4 real sequences with the relative noise of 192 (from 5.061).

| Change from one step at rate 0.015 | Loss |
| --- | --- |
| None | 4.587 |
| LoRA A frozen; also rank 8; also 2 steps; also decay 0.9 | 4.590; 4.674; 4.658; 4.758 |
| `step_ahead` 0; also version set point 0.025 | 4.605; 4.556 |
| Decay 0.2 | 4.569 |
| A tenth of the rate, and gain 120 | 4.569 |
| Compression 8 | 4.482 |
| Almost no noise | 4.563 |

The last row shows that the surrogate is limited by its few steps and sequences, so it cannot rank ways of handling noise.
Only the single step and the higher rate were kept, until [the search of the batch size](private-step-size.md) replaced both.

A fixed tenfold rate was wrong: 20 members with batches of 4 took the test loss from 5.04 to 8.53. With the factor tied to
the batch size per unit of noise, that run ends at 5.07.

## Screening

In that run, both members that sent empty updates were suspended, and no honest one. Nobody was suspended in 30 rounds
with 5 members at epsilon 1 among 15 ordinary ones. Other attacks were not tried in private runs.

## Canaries

Scoring by loss found almost nothing without privacy on distilgpt2 (2% of 100 canaries in the updates). Scoring by the alignment of
the canary's gradient signs with the update found 48% with the same flags. In a model of the recipe, frequent tokens gave the final
adapter an area under the curve of 0.79, against 0.72 for any tokens.

With 10 members, 20 rounds and 1,000 canaries, 0.2.0 leaked 13% from the adapter and 94% from the updates without privacy, and 0.6% and 2.7% at epsilon 8.

## Time

A second series, not alternated and under changing load, gave private-to-ordinary ratios of 1.3 to 1.8 on pythia-14m and 0.7 on
distilgpt2, with up to 10% more memory. On a busy machine the cause was not the pass per sequence, as we had assumed, but the coordinate map, which
a private pass applied layer by layer. One sequence of 128 tokens on pythia-14m took 74 ms in an ordinary step, 112 ms in a
private pass, 81 ms without the map, and 84 ms with the ordinary step's batched map, which is now used. Clipping adds 1.3 ms.
The whole command on an idle machine gained less, if anything: 1.21 against 1.23 (1.10 to 1.40). The older figure is noisy and may be
too low, because it divided by the expected tokens of full sequences and not by those read.

## Figures of 0.2.0 and 0.3.0

The cost with 200 members at rank 32; the other flags are those in `docs/private-training.md`. With 16 members, 0.4.0 keeps only 0.38 at
epsilon 8. The member count, the rank and the recipe all differ, so that comparison does not say which of them matters.

| Run | Defaults of | Steps x batch | Noise multiplier | Test loss, from 5.024 | Share of the first row's improvement | Of the second's |
| --- | --- | --- | --- | --- | --- | --- |
| No privacy, the trainer's default batch size | 0.2.0 | 24 x 4 | | 4.225 | 1 | |
| No privacy | 0.2.0 | 1 x 96 | | 4.298 | 0.91 | 1 |
| Stand-in for epsilon 8 | `cde335a` | 1 x 96 | 0.43 | 4.479 | 0.68 | 0.75 |
| Stand-in for epsilon 3 | `97a404f` | 1 x 96 | 0.66 | 4.537 | 0.61 | 0.67 |

The time and memory, as medians of three runs on an idle AMD EPYC, with the range of the six ratios. For distilgpt2 the benchmark had
`--sequence-length 256 --local-steps 6`. A step's time is calculated for full sequences.

| `sparsemerge-train`, one CPU thread, rank 32 | ms per token: no privacy, epsilon 3, 8 | Ratio (goal: 1.3) | Seconds per step: ordinary, private | Peak GiB: ordinary, private |
| --- | --- | --- | --- | --- |
| distilgpt2, 256 tokens | 5.13, 5.31, 5.30 | 1.03 (1.01 to 1.04) | 5.3 for 4 sequences, 33 for 24 | 2.3, 2.3 |
| pythia-14m, 128 tokens | 0.77, 0.93, 0.93 | 1.21 (1.21 to 1.35) | 0.40 for 4 sequences, 7.6 for 64 | 1.3, 1.4 |

The leakage at `d6ba547`, with the flags in `docs/privacy.md` at rank 32:

| Training | Found from the final adapter | Found from one firm's updates | Epsilon proved to be exceeded: adapter, updates |
| --- | --- | --- | --- |
| Without privacy | 10% | 83% | 1.0, 3.0 |
| Epsilon 8 | 8% | 4% | 0.2, 0.1 |
| Epsilon 3 | 6% | 0% | 0.2, 0.1 |

## The cost in 0.5.0

Each row is one seed through a real cluster, with the same
number of tokens of CUAD. The noise is that for 50,000 contracts per member, so these stand-in runs are not private.

```sh
sparsemerge-simulate --data cuad.jsonl --base-model EleutherAI/pythia-14m --rank 16 --members 16 --rounds 16 --sequence-length 32 \
  --compute-spread 1 --size-spread 1 --local-steps 1 --batch-size 96 --stand-in-contracts 50000 --set privacy.epsilon=8
```

| Run | Steps x batch | Noise multiplier | Test loss, from 5.024 | Share of the first row's improvement |
| --- | --- | --- | --- | --- |
| No privacy | 24 x 4 | | 4.289 | 1 |
| Stand-in for epsilon 8 | 1 x 96 | 0.43 | 4.764 | 0.35 |
| Stand-in for epsilon 3 | 1 x 96 | 0.66 | 4.839 | 0.25 |

Every member adds its own noise, and takes 16 steps in place of 384. More members average that noise and allow a higher gain, so a large
consortium should lose less. The table covers only batches of 96, which need not be the best size.

A private step makes one pass per sequence. That costs most for small models, and probably on a GPU, where it has not been run.
With pythia-14m on one thread of a busy AMD EPYC, a token takes 1.75 ms (1.40 to 1.86 in three runs) with privacy and 1.14 ms (0.87 to 1.23) without.
Both need 1.35 GiB. The command is `OMP_NUM_THREADS=1 python python/benchmarks/private_training.py EleutherAI/pythia-14m --epsilons 0 8`.
