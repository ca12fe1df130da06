# Losses on public text discarded a healthy run

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release, from the code.

**How it showed.** Two of three real trainers had their own `--epsilon`, and all trained on text unlike the public one. The held-out loss fell from 2.69 to 1.37,
the public loss rose by 1.4%, and `export` gave version 2 of 24. A rise above 2% also paused the run. Release 0.4.0 gave the last version.

**Cause.** [Such members' public losses](bug-private-members-report-no-loss.md) had the tolerances of a private run. But healthy training raises that loss.
Changes of the loss in plain LoRA training of Pythia-14M, one seed:

| Training | Steps | Held-out | The 256 public tokens | The whole packaged text |
| --- | --- | --- | --- | --- |
| Contracts | 16 | -1.6% | +0.2% | +1.5% |
| Contracts | 256 | -7.4% | -3.9% | -3.4% |
| Go source code | 256 | -4.0% | +19.3% | +16.3% |
| Contracts, with noise of 3 times the gradient | 128 | -2.8% | +3.7% | +0.6% |
| The same with 30 times | 128 | +2.0% | +4.6% | +4.3% |

**Fix.** In a run without privacy, a public loss counts as risen only beyond 25% of the base loss above its baseline, which follows the best version. While most
voters report held-out losses, only those move the best version. The case above now gives version 24, and the damaged round of the earlier bug is still rejected.

**The limit on real trainers.** A healthy run of 32 rounds on Go source code lowered the held-out loss by 1.4 nats. It raised the loss on the 256 tokens by 18%: by at most 2% per version,
and 15% within 16. The damaged round raised the loss of most members by at least 32% in 8 runs of 8. A much lower limit would therefore pause healthy runs that are evaluated rarely.

**Cost.** If most members have their own budget, slow or moderate damage is delivered, as in 0.4.0.

**Failed attempts for private runs,** whose result is still chosen on the public text:
- A longer text. The last column has the wrong sign as often as the one before it. In real private runs it [does help](bug-private-gain-discarded.md).
- The tolerance of 25%. It would deliver the last row, and [small damage by noise](bug-small-private-run-damages-model.md) is the usual one there.
- Held-out losses with noise, by calculation only. Sixteen reports at epsilon 8 need a noise multiplier of 3 with a whole second budget, and 16 with a tenth of the
  first. The changes of single sequences had a root mean square of up to 0.5 nats. Clipped there, the mean of 64 contracts has noise of 1.0% or 5.6% of the base loss,
  and longer sequences give fewer contracts. Only the first beats today's 2%. It needs a new disclosure, and a proof that no contract is ever both held out and trained on. It was not built.

**Tests.** `TestPublicLossesOfAnOrdinaryRunShowOnlySevereDamage`. `TestPrivateRunDoesNotDeliverSmallDamage` is expected to fail.
