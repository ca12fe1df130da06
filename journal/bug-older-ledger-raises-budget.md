# An older ledger undid a lowered `--epsilon`

**Found by** an independent model that tested the member's programs.

**How it showed.** After `--epsilon 8`, a backup of the ledger, `--epsilon 2.9` and a restore, the member spent up to 8.

**Cause.** Only a private delta advanced the ledger's sequence, and the agent recorded that there is a budget, but not its value.

**Fix.** The ledger, in format 3, has a revision that increases whenever the member states its budget. The agent stores the value, refuses a higher one with
an older revision, and includes the value in the [mark's tag](bug-lost-restrictions.md). Advancing the sequence instead would have let one delta without privacy pass.

**Test.** `TestOlderLedgerDoesNotRaiseTheBudget`, `test_restated_budget_has_a_higher_revision_also_after_a_restore`.
