# The loss rose in an honest run on repeated data

**Found by** an independent model that tested learning with real trainers.

**How it showed.** Three members with 40 short contracts each lost 0.09 nats between versions 75 and 151, from their second pass on.

**Cause.** A delta was divided by the number of passes. That sum diverges, so the later passes outweighed the first, and the adapter memorized the data.
Also, the limit of 256 rounds for shrinkage and the bound on the passes used the round's number, which counts empty rounds.

**Fix.** The divisor is the fourth power, so all later passes count for a third of the first. It ends at 1,000, or a delta would vanish in rounding.
The round's number comes from `rounds - remaining_rounds`, which every task has had since 0.4.0; no plan changes.

One seed through a real cluster: pythia-14m, 3 members, 320 rounds of 256 tokens, a pass in about 55 rounds. The divisor had no upper limit.

| Divisor | Validation loss at round 60; 100; 160; 320 | Test loss, from 4.841 |
| --- | --- | --- |
| Passes | 3.957; 4.033; 4.065; 4.166 | 4.556 |
| Square (failed) | 3.958; 3.991; 3.970; 3.992 | 4.332 |
| Cube (failed) | 3.959; 3.965; 3.940; 3.942 | 4.257 |
| **Fourth power** | 3.961; 3.951; 3.933; 3.933 | 4.229 |

The cube looked level and was tried first, but with real trainers the loss still rose by 0.003 (standard error 0.001). The fourth power is the mildest rule whose curve never rose.
With it, the original case gains 0.673, 0.672 and 0.673 at versions 75, 113 and 151.

**Cost.** One seed each; differences below 0.002 mean nothing.

| Workload, pythia-14m | Test loss before | After |
| --- | --- | --- |
| `quick` with 40 members for 1,610 s, where no data repeats; before is 0.4.0, and after had the cube | 3.718 (validation 3.776) | 3.720 (3.775) |
| 7 members whose sizes span 40 times, 60 rounds on 510 texts of 1,000 characters | 3.598 (3.709) | 3.616 (3.687) |
| Clause classification, 8 such members, 40 rounds, 2.6 passes on average | 1.913 (1.833) | **2.042** (2.003) |

Classification gains from several passes, and loses 4% of its improvement. That [was later fixed](bug-classifier-learns-less.md). The five other CUAD workloads were not run again.
The bounds follow the median member, so once most members repeat their data, the others are clipped more than before; that was not measured by itself.

The [data weight](repeated-data.md#most-members-repeat-their-data) has replaced this divisor.

**Test.** `test_round_number_omits_empty_rounds`.
