# A private run discarded its gain because of 256 public tokens

**Found by** a review of the [result's](run-result.md) stated limits. An independent model that checked the result rule showed it on real trainers.

**How it showed.** Four members with 200 contracts each trained Pythia-14M for 8 rounds, once per row. The losses are changes from the base model, in nats.
The first is that of 196 excerpts of unseen contracts, with a standard error of up to 0.012.

| Epsilon, gain | Version 8: contracts | 256 public tokens | 2,048 public tokens | Result | Its change on contracts |
| --- | --- | --- | --- | --- | --- |
| 1, default | -0.000 | -0.002 | +0.001 | 8 | -0.000 |
| 1, 3 | +0.001 | -0.007 | +0.002 | 8 | +0.001 |
| 1, 4 | +0.005 | +0.005 | +0.002 | 4 | +0.003 |
| 3, 3 | +0.001 | +0.001 | +0.002 | 1 | +0.000 |
| 8, default | -0.005 | -0.012 | -0.007 | 8 | -0.005 |
| 8, 2 | -0.004 | -0.000 | -0.004 | 8 | -0.004 |
| 8, 4 | +0.022 | +0.073 | +0.023 | 0 | 0 |
| 30, 1.5 | **-0.020** | +0.002 | -0.015 | 1 | **-0.000** |
| 100, default | -0.043 | -0.022 | -0.038 | 8 | -0.043 |
| 100, 1.5 | **-0.043** | +0.043 | -0.012 | 2 | **-0.014** |
| 100, 2 | +0.009 | +0.083 | +0.054 | 1 | -0.006 |
| 100, 3 | +0.194 | +0.262 | +0.254 | 0 | 0 |

**Cause.** The members evaluated the probes of step-size control. Their sampling error is as large as the gain of a small private run.

**Fix.** A member that has a tokenizer evaluates the whole packaged contract. Its sign is wrong only in the first row, where nothing changed.
Three rows were run again, with new noise. "30, 1.5" now delivers its gain of 0.021, and "8, 4" still rejects its damage. "100, 1.5" still gives version 2, with 0.009 of a gain of 0.017.

**Cost.** An evaluation takes about eight times as long, so a slow member evaluates fewer versions.

**Not built: held-out losses with noise.** One report per member, of its 10 held-out contracts' changes clipped at 0.05, with a whole second budget, was resampled
from these runs. It had the right sign in 50 to 63% of draws at epsilon 1 and 3, and in 88 to 100% at epsilon 8. That is no better than the longer text, compares only
two versions, and discloses more.

**Still open.** Damage below 2% is delivered, and the text says little about data that is unlike it.

**Tests.** `test_command_spends_its_budget_across_a_crash_and_then_leaves` compares the report with the whole text's loss. `TestPrivateRunDoesNotDeliverSmallDamage` is expected to fail.

An independent reader found the first test as strict as before: it still compares the delivered model with the cluster's figure within 1e-4, and was wrong to require a report
of version 0, which its crash can prevent. `test_member_with_its_own_epsilon_reports_only_the_public_loss` is stricter, because it now also requires `is_public` of each report.
