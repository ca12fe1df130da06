# Adding contracts paused an improving run

**Found by** an independent model that tested the trainer.

**How it showed.** After a restart with more contracts, the run paused and delivered version 14, which was worse than version 18.

**Cause.** Losses on the new held-out sample were compared with a loss on the old one.

**Fix.** Under the [new rule](result-votes.md), another base loss starts a new baseline.

**Test.** `TestHealthyRunDeliversItsLastVersionWhateverAMinorityReports`.
