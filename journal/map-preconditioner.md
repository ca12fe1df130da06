# Most of the coordinate map is a preconditioner

**Problem.** On the simulator's clock, members waited 88 s of 1,227 for the map's download, and its products added 10 to 11% to every step of `quick`.

**Roofline.** A step maps the weights and then the gradient, each with two products: 8 operations per parameter and factor. With rounds of
1 to 3 steps, nearly every step has a new start point and ends in a delta, so batching the products per round saves nothing. Partitions are stripes
of every tensor, so a round's admitted partitions do not select tensors. Only fewer factors, or applying a factor once, can lower the count.

**Method.** A model of `quick` without a cluster: 40 members, 170 rounds of one step, period 4, 2,048 output classes, one seed. Differences below
0.002 mean nothing. Dropping 11 rounds (6.5% of the time) cost 0.0069, so 1% of the time is worth 0.001. The losses do not include the charges.

| Option | Validation loss over 2.7986 | Products over a step | Download before; during training |
| --- | --- | --- | --- |
| All factors in the coordinates | 0 | 11.1% | 79 s |
| Eigenvalue floor 0.7 instead of 0.3 | +0.003 | 5.1% | 34 s |
| Only 16 factors | +0.010 | 2.2% | 16 s |
| Few factors for attention layers | +0.003 | 8.1% | 57 s |
| Map the gradient with only the leading 35% of the factors | +0.001 | 7.5% | 79 s |
| Train 12 rounds with the leading 16 factors, and then switch to the whole map | -0.001 | 11.1% | 16; 63 s |
| **16 factors in the coordinates, and the others as a preconditioner of the gradient** | +0.003 | 6.2% | 16; 63 s |
| The same, and the preconditioner arrives after 12 rounds | +0.001 | 6.2% | 16; 63 s |
| The same with 4 factors in the coordinates | +0.005 | 5.7% | 7; 71 s |
| The same, applied to the delta after AdamW | +0.004 | 6.2% | 16; 63 s |
| The same without rescaling the diagonal by the smaller step | +0.002 | 6.2% | 16; 63 s |
| The same with floor 0.6 | +0.003 | 3.5% | 14; 26 s |
| The same, accumulating two steps before each product | +0.010 | 3.1% | 16; 63 s |

**Decision.** The preconditioner. Switching maps is as good early in a run, but it would give a member that joins later another model than the version's,
and it saves no products. The higher floor alone gains two thirds as much with no code, but [long runs gain from the small factors](compact-map.md).
A floor of 0.6 with the preconditioner looks 2% better still on `quick`; `long` and `tokens` were not run with it.

**Through a real cluster**, `quick` with 40 members for 1,227 s, seed 1, with lossless deltas and rounds of 11 s:

| | Wait for the map | Products, per member | Tokens | Validation loss | Test loss |
| --- | --- | --- | --- | --- | --- |
| All factors in the coordinates | 88 s | 112 s | 736,768 | 3.8038 | 3.7441 |
| With the preconditioner | 20 s | 69 s | 820,736 | 3.7961 | 3.7432 |

Members train 11% more tokens. The validation loss gains about 7% of the time, as the model predicted, but **the test loss gains only 1%**. One seed cannot
tell these apart, and no other workload was run.

**Wrong guesses.** That the sharp directions outside the coordinates would amplify the error of sparsification much. That accumulating steps would
pay: the added delay of one step costs twice what the products do. A first cluster run lost 0.012, because the clock counted the preconditioner's one-time
decoding in every step and so allowed 11% fewer tokens.

## Mechanism

- One file holds both parts, so coordinators, caches and exports are unchanged. The specification has the digest of the head. After 2 s of downloading, the agent
  pads a verified head with zeros to a valid file, and fetches the rest once the member holds a current version.
- A hook before `Optimizer.step` applies it, so gradients stay true gradients for clipping, rehearsal and private steps. Private steps omit it, and so have only 16
  whitened directions per tensor. With 6 members, 8 rounds and epsilon 8, the validation loss fell from 5.024 to 4.933, against 4.942 with all factors (one seed).
- The diagonal is multiplied by the relative size of a preconditioned step, 0.85 on average, so `round_change` means the same plain step as before.
