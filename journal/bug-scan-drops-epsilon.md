# `--epsilon` with `--scan-only` stored no budget

**Found by** an independent model that tested the member's programs.

**How it showed.** The command succeeded, and the next start without the flag trained without privacy.

**Cause.** A scan returns before the restrictions are stored.

**Fix.** The combination is refused.

**Test.** `test_scan_refuses_a_privacy_budget_that_it_would_not_store`.
