# `--no-epsilon` removed a budget that the member had stated

**Found by** an independent model that tested members' trainers, from the code.

**How it showed.** On a ledger of format version 1, `--epsilon 30` and a later `--no-epsilon` left the member without privacy.

**Cause.** `--epsilon` left the budget's source as "unknown".

**Fix.** It always records the member as the source.

**Test.** `test_epsilon_makes_a_budget_of_unknown_source_the_members_own`.
