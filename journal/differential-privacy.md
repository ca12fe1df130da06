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
