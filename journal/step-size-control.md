# Step sizes from the change in predictions

**Problem.** No fixed learning rate suits 8 and 320 steps a round, and a consortium cannot sweep on private data. The
[earlier model](whitened-coordinates.md) steered a common rate to a local KL divergence of 0.1 nats per token and the gain to 0.035 between
versions, on private text, from starting values fixed per workload. It left `few` at 0.81 of dense averaging and stalled on `large`.

All figures are validation losses through a real cluster, seed 1, in shortened runs. Two runs of one setting differ by up to 0.01.

## Who steers what

Each member steers its own rate, on 256 public tokens. That needs no report, acts within round 1, suits any optimizer and batch size, and
is free under differential privacy. In the model, giving members of unequal speed about equal divergence instead of an equal rate cost 0.003.
The gain is common, so the leader sets it from the median of the signed reports.

## Attempts, in order

| Design | `few`, 4 rounds | `steps`, 10 | `sensitive`, 17 | `large`, 12 | `many`, 16 |
| --- | --- | --- | --- | --- | --- |
| Rate and gain fixed for each workload | 3.496 | 3.036 | 3.789 | 2.229 | |
| 1. Two set points | 3.484 | 3.043 | 3.795 | **2.274** | 3.381 |
| 2. Set point limited by tokens; the gain only falls; tight checks within the round | **3.595** | 3.048 | | | 3.384 |
| 3. Loose checks, first rate from the step count | **3.611** | 3.071 | 3.800 | 2.228 | 3.380 |
| 4. First change limited to half the set point; damped corrections | 3.520 | 3.047 | **4.477** | | |

**1 to 2.** On `large` a gain of 3 beat the steered 6 by 0.045. The guess was that a stronger base model has less to learn, and that the set point
should follow its entropy. It was wrong: distilgpt2 with the same 12 members and 13,000 tokens a round also preferred 3, by 0.098. The best fixed
values of all workloads agree on the step *per token*, `gain * rate / (members * sqrt(tokens per step))`: 1.1e-5 to 2e-5. So a member's set point is now proportional
to its tokens, up to a ceiling. That gave 2.963 on the 12-member run, against 3.064 before and 2.966 with the best fixed values.

**2 and 3 to 4.** In round 1 all members move the same way, nothing averages out, and the version moved 0.8 nats. Round 2 then repaired the
overshoot; its divergence hardly depended on the rate, so the controller cut the rate to a tenth. A run of 16 real trainers also had a version 1 worse than the base model.

**4 to the defaults.** On `sensitive` the versions' divergence hovered at 0.07 to 0.17, jumped to 2.9 in one round, and reached 16 before the gain had
fallen. That run had a gain of 11.3 at a rate of 1.1e-3; the fixed run, stable at 0.05, had 10 at 1.5e-3. `many` oscillated at a gain of 16 (3.469) and
was no better at 14 than at 11. The explanation that fits is that local training converges in the sharpest directions whatever the rate, so the gain alone decides whether a version
overshoots there. The defaults have a gain 17 to 30% lower and a rate 20% higher. `steps` gave 3.045 at a gain of 5.5.

**Not solved.** The leader learns a version's divergence one round after publishing it, and the guarantee of version order forbids a rollback, so the limit is a margin and not a guarantee. Bounding
it before publication needs a model beside the coordinator, or a round in which members evaluate a candidate. [oscillation.md](oscillation.md) continues from here.

## Training through the transfers

In the model without a cluster, members continued from their own weights after the hand-over and carried the change into the next round.
With 15% more steps the loss fell by 0.008 (distilgpt2, 20 members), 0.004 (pythia-14m, 100) and about 0.01 (pythia-14m, 20). The same steps without the
delay are worth about 0.025. With 0.1.0's recipe it was about even. It stays off, because it adds delay to a loop whose stability margin is small, and it was not measured through a cluster.

## A heavy member with a few repetitive files

One of 12 members declares 40 times the others' contracts and trains on 16 sequences (pythia-14m, in the model). Loss: 3.538 when its data are ordinary; 3.550 with
`weight_cap_ratio` 1, 3.578 with 2, and 4.218, worse than the base model, without a cap.
