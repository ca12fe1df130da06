# A private run took deltas of a member without a ledger

**Found by** an independent model that tested the member's agent. A trainer that ignored the task's `privacy` had its updates saved in a run with epsilon 8.

**Cause.** A missing ledger ended the check before it read the round's privacy.

**Fix.** One condition decides whether a delta must be private, and a missing ledger has no entry. The agent also drops `step_seconds` of a private delta.

**Tests.** `TestDeltaNeedsANewPrivacyLedgerEntry`.
