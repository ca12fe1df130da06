# The published norm bound is the enforced one

**Problem.** Admission added an allowance for stochastic rounding, so saved updates had 1.3 times `norm_bound` at the median weight and 10.9 times
at a hundredth of it.

| Option | Result |
| --- | --- |
| One strict bound for all | A member at a sixth of the median weight could send 23% of its share (calculated) |
| A floor on the weights | Gives a firm with 100 contracts the influence of one with 80,000 |
| Publish the old allowance | Honest, but no tighter |
| `norm_bound * sqrt(reference_weight / weight)` below the median, strict above | **Chosen.** Members at a sixth and a hundredth of the median keep their share within 20% (tested) |

The cost is compatibility. A 0.1.0 agent clips before rounding and relies on the allowance, so in a new run it is refused whenever it clips, and its update returns
to the residual and clips again. Signing a lower bound for such agents would bring back, for them, a bound that is not the enforced one. They get a message to upgrade
instead, and runs that 0.1.0 created keep the allowance.

**Units.** The delta bound and the learning rate followed the root mean square of all of version 0: 13.6 for LoRA, 755 with DoRA's magnitudes, and more after every continued
run. With a coordinate map the unit is now a constant. Without one it is the size that PEFT gives new factors of the adapter's shapes.
