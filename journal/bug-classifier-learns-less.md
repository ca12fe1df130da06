# The rule for repeated data cost a classifier its later passes

**Found by** the model that [changed that rule](bug-loss-rises-on-repeated-data.md), on a small workload.

**How it showed.** On `labels`, the test loss was 1.379 instead of the 1.293 of 0.4.0, and so worse than DiLoCo's 1.320.

**Cause.** The fourth power of the passes was chosen on language models. A classifier learns one label per example, and gains from several passes.

**Fix.** For the task type `SEQ_CLS`, the divisor is the larger of the passes and the fourth power of a third of them. Its sum still converges. Other tasks are unchanged.

One run each, seed 1, through a real cluster. The small workload is pythia-14m on the clauses of 80 contracts, with 3 members and 160 rounds, or about 16 passes.
The number was chosen on its validation curve.

| Passes that count as one | `labels`: validation; test | Small workload: lowest validation; last; test |
| --- | --- | --- |
| 0.4.0, as recorded then | 1.274; 1.293 | not measured |
| 1 | 1.393; 1.379 | 2.538; 2.555; 2.449 |
| **3** | 1.286; 1.279 | 2.166; 2.170; 1.830 |
| 4 (failed: the loss rises) | 1.296; 1.294 | 2.179; 2.238; 1.848 |

The [data weight](repeated-data.md#most-members-repeat-their-data) has replaced this divisor.
