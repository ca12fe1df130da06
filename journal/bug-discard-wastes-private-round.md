# A discard cost a private trainer a round's budget

**Found by** an independent model that tested the fixes of the agent and the aggregators. It never reached a release. After a discard between two rounds, the trainer got a task that was already dropped, and charged its ledger for it.

**Cause.** The [fix for carried training](bug-pipelined-trainer-not-told-of-discard.md) applied to every trainer that sends `pipelined`.

**Fix.** It applies only after a round with overlap and without privacy.

**Test.** `TestDiscardBetweenTwoPrivateRoundsCostsNoLedgerEntry`.
