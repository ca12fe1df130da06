# A scale rule that prevents divergence

**Problem.** Three times the right gain ruins the model: 7.25 on the tiny model (base loss 5.11), and 10.29 with 20 real
members on distilgpt2 (base loss 4.01). Members train for a time budget, so a faster machine or a longer budget has the
same effect without anybody changing a setting. The promises leave one tool, the round's `scale`.

| Rule | Result |
| --- | --- |
| Limit the merged norm to a multiple of its moving average | The prototype found it costly when tight and useless when started late. A moving average follows the growth that it should stop, and a wrong gain is wrong from round 1. It was the first implementation and was not measured again. |
| Scale by the squared ratio of the norm of independent updates to the merged norm | Expected to be ideal, because it needs no unit and reacts to oscillation. It failed: 6.19 at 3x gain. A large incoherent step is enough to do the damage. |
| A fixed bound on the delta's root mean square, annealed like the gain | Works; see below. |

Tiny model, where the right gain gives 4.335 with a delta of about 0.011:

| Case | No bound | 0.010 | 0.016 | 0.020 | 0.040 |
| --- | --- | --- | --- | --- | --- |
| 3x gain | diverged | 4.341 | 4.350 | 4.439 | 6.359 |
| 3x learning rate | 4.579 | | 4.426 | | |
| 6x local steps (50 members, 25 rounds; dense averaging 4.326) | 4.332 | | 4.326 | | |

On distilgpt2 a bound of 0.007 gave 3.375 at 3x gain, the same as the right gain without a bound.

**The unit.** The best bounds of the two models differ, but both are 0.4 to 1 times the root mean square of the initial
adapter (0.026 and 0.010), which LoRA's initialization ties to the base model's width. So the bound is 0.85 of that.

**Through a real cluster**, 20 members, test loss against 3.453 at the defaults: 3x gain gives 3.480 with the bound and
10.292 without; 3x learning rate gives 3.511 with it and 3.786 without.

**What it does not do.** It bounds the merged step, not local training. A learning rate that wrecks a member's model
within one round still yields useless deltas of an ordinary size, which is how the first classification runs failed
([learning-defaults.md](learning-defaults.md)). The bound also anneals faster than the residuals drain, so the scale
falls below 1 in the second half of an ordinary large run. That was kept; the runs with such a bound were as good as those
without.
