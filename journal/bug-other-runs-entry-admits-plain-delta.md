# Another run's ledger entry renewed an unused one

**Found by** an independent model that tested the fixes of the agent and the aggregators. An unused entry of production and a new one of an experiment together admitted a delta without privacy.

**Cause.** The [first fix](bug-unused-ledger-entry-admits-plain-delta.md) compared the ledger's one sequence, but the run's own round.

**Fix.** The task records digests of its run's entry and of the others. The run's must have changed, unless no other has: a repeated entry without a cost changes only the sequence. A sequence for each run would have needed another ledger format.

**Test.** `TestEntryOfAnotherRunDoesNotRenewAnUnusedOne`.
