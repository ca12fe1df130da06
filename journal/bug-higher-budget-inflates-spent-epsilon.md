# A higher budget inflated the reported spent epsilon

**Finder.** An independent model that checked the fixes of the member's side, with random sequences of budgets.

**Symptom.** The reported value fell at a later charge, once from 5.48 to 0.96. The earlier value was the wrong one: the same releases were reported as 4.72,
or as 14.74 after `--epsilon` went from 5 to 20. The enforcement of the budgets does not use this value, and no value was too low.

**Cause.** A new budget replaced the order of the earlier one, which had given the tightest bound. The next charge used only the new order.

**Failed attempt.** Keeping the maximum of the old and the new value preserves the inflated one. In 2,939 random rounds, 12 reports exceeded the budget, one with 73 of 8.

**Fix.** The ledger keeps `earlier_orders`, which makes it format version 4. Older ledgers open with an empty list.
Decreases went from 12 in 2,829 random rounds to 1 in 3,030 (19.5 to 18.4). There a new budget's order gives a tighter bound, which is correct.

**Tests.** `test_higher_budget_does_not_inflate_the_spent_epsilon` and `test_restored_delta_restores_the_spent_epsilon`.
