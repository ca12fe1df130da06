# Outages and hostile voters prolonged the wait for votes

**Found by** the independent check of 0.6.0, and an independent model that tested the rounds.

**How it showed.** Under frequent faults, `run continue` took over 400 s. By the code, each hostile voter could also renew the whole wait twice.

**Cause.** The elapsed time was in one replica's memory.

**Fix.** It is committed every 2 s. A voter's report renews only what remains, once.

**Test.** `TestEvaluationWaitContinuesOnAnotherReplica`, `TestReportsRenewOnlyWhatRemainsOfTheWait`.
