# A lower budget changed the reported spent epsilon

**Finder.** An independent model that tested the member's side.

**Symptom.** The same updates were reported as 7.11, 21.5 and 5.75 after `--epsilon` went from 8 to 3.

**Cause.** Each report computed the value again, but `store_own_budget` resets the order at which it was accounted.

**Fix.** The ledger's file already has `spent_epsilon`. It is now read, and computed again only at a charge or for another delta. Keeping all earlier orders would have changed the format.

**Test.** `test_lower_budget_keeps_the_spent_epsilon`.
