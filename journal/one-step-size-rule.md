# Keeping the residual, with one rule for step sizes

**Problem.** Decay 0.5 forgot most of what error feedback should carry. Two controllers reacted to the same version divergence, up to seven rounds
late, and their probes took 22% of the training time in short rounds. With 400 members, every overlapped run of an earlier model had overshot.
That model reached 3.643 on `quick` with a kept residual, a full map and overlap, and 3.687, 3.680 and 3.639 (in 1.85 times the time) without each; its probes and map were free.

Figures are validation losses of seed 1, at a third of DiLoCo's time. [compact-map.md](compact-map.md) describes the *model*; *cluster* is `sparsemerge-simulate`.

## What limits the step

A member's change moves the predictions 10 times as far as a random one of its size on pythia-14m, and 20 to 80 times on distilgpt2, because many layers
can make the same change. In those directions the residual, the partitions' turns and the pipeline are one delayed feedback loop, whose gain is about
`gain / step_ahead`. All other directions would prefer more gain, and less local movement.

| Run | Gain, step-ahead, beta1 | Loss | Largest divergence of a version |
| --- | --- | --- | --- |
| `scale`, model | 2.8; 4; 5, with 0.6 and 0.5 | 3.677; 3.652; 4.045 | 0.01; 0.01; 1.2 |
| `scale`, cluster | 4; 5.2, with 0.6 and 0 | 3.684; 3.669 | 0.01 |
| The same with the smaller map | 7.8 | 3.684 | 0.33 |
| The same with full steps in attention | 6.1 | 3.876 | 0.80 |
| `tokens`, cluster | 3.1; 4.2; 5.7, with 0.6 and 0 | 3.683; 3.678; 3.680 | 0.03 to 0.05 |
| `tokens`, cluster | 5.2, with 0.9 and 0 | 3.670 | 0.03 |
| `quick`, cluster | 4.2 with 0.6; 6.8 with 0.85; 8.5 with 1.1 | 3.767; 3.752; 3.750 | 0.01 to 0.02 |

In both tables, compared runs can differ in other constants too, since they come from successive waves of one search.

## Each mechanism

| Mechanism | Without it, on `quick` unless named | Kept |
| --- | --- | --- |
| Pipelined rounds | +0.077 (cluster): 25 rounds instead of 98 | yes |
| Gain warm-up, with the members' change larger by the same factor | +0.028, and versions that move 0.4 nats (cluster) | yes |
| AdamW without momentum | +0.038 with beta1 0.5 (cluster); at a gain of 3, momentum gains 0.008 (model) | yes |
| Period 4, not 2 | +0.010 (cluster); 6 and 8 equal 4 (model) | yes |
| Half steps in attention | -0.002, but `scale` diverges (cluster) | yes |
| Decay 0.97, not 0.8 | +0.007 (model); 1 gains up to 0.005, but lets a clipped residual grow without bound | yes |
| Annealing shrinks the waiting residual too | +0.004 (model). Annealing through `scale` instead: +0.010 to +0.036 | yes |
| Rounds of half the median step, not a whole one | +0.024 on `wide`, together with other constants (cluster) | yes |
| Smaller changes for few tokens | +0.044 on `wide` at the rate of `quick` (model) | yes |
| Limit on the local divergence | It rarely binds with a map. Runs without a map need it (`test_learning.py`). 64 tokens, every 64 steps, cost under 2% | yes |
| `step_ratio` 1.3 | +0.005 at 1 against 1.5 (model); 1.9 equals 1.3 (cluster) | yes |
| Scaling a change back at 1.5 times its plan | 0.000 at 3 times (cluster). It bounds the first round of an unknown optimizer | yes |
| Version probes, the members' damping, the leader's gain control | Stable runs move 0.005 to 0.06 nats, below their limit of 0.08 | **deleted** |
| Early excess of the set points, the first round's limit, the set point per token | Replaced by the planned change | **deleted** |

Equal changes for fast and slow members cost 0.003 against changes by their steps (model), and keep fast members within the norm bound.

**The cost of the deletions.** Nothing lowers the gain during a run now. A gain 1.4 times the default with beta1 0.5 diverged on `wide`. The
regression pause and the delivery of the best version then limit the damage, but the run is lost.

## Wrong guesses

- A warm-up of the whole step made the start worse (3.813 against 3.799): the residual, and with it the step-ahead that damps the loop, stays small.
- A higher gain for short runs, whose residual is mostly never sent: `few` went from 3.526 to 3.632, and diverged at 1.75 times that. Local training converges there.
- A divergence limit that grows within the round cut the rate of `few` early in round 1. [step-size-control.md](step-size-control.md) had already found that.
- Adaptivity from the published deltas, per coordinate or per rank direction: +0.006 and +0.002. Training ahead along the versions' velocity: -0.005 at 1.5 rounds, +0.06 at 3.

- A divergence limit of 0.25 at any member count let the versions of four members move up to 0.83 nats in `test_learning.py`. With 0.09, six runs moved 0.04 to 0.19.

## Short runs

The constants were chosen on runs of 70 rounds or more, and shorter ones step too little. Twice the planned change gave 3.429 instead of 3.470 on `few`
(at the limit of 0.25), and 1.235 instead of 1.270 on `labels`, but only 3.759 instead of 3.762 on `sensitive`. Half as much gain again then gave 3.626 on `few`. [repeated-data.md](repeated-data.md) has what became the default.

## Where the rest is lost

In the model on `quick`, the recipe reached 3.757. Dense averaging in the same coordinates, with the same tokens, no delay and twice the rounds, reached 3.718.
Tuned DiLoCo's 3.727 at three times the time is therefore close to what no compression and no link would give. Of our time, the map's download takes 7%, its
multiplications 9% and probes 2%; 10% of the time is worth about 0.011. The step that is in progress when a version arrives costs 0.007.

## A slow cohort

In `slow_cohort_test.go`, a quarter of 16 members alone trains a quarter of the parameters, finishes a delta in every fourth round, and is saved in every second.
The defaults remove 1.01 times the loss that dense averaging with the same gain removes there, and 1.00 times with a 2.5 times weaker signal. With that signal, decay 1 gives 1.08,
and no partition turns 0.99. Equal weights and the kept residual thus close the gap of 0.3.0, which reached 0.88 in a different synthetic task.
