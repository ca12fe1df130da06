# An unused ledger entry admitted a delta without privacy

**Found by** an independent model that tested the member's agent. A private trainer died after its entry. A later trainer without privacy got 200 for its delta.

**Cause.** The entry's run and round were compared only in a directory with experiments.

**Fix.** The entry must name the delta's run and round, and be newer than the last issue of the task, which the state records. Comparing only the round would have left a whole round, up to ten minutes, open. Naming the entry in the request would have broken every private client.

**Tests.** `TestUnusedLedgerEntryAdmitsNoDeltaOfTheNextTrainer`, `TestDeltaNeedsANewPrivacyLedgerEntry`.
