# A task's schedule could overspend a member's budget

**Found by** an independent model that tested members' trainers, from the code.

**How it showed.** With a `progress` above 1 in one task and `remaining_rounds` of -1 in the next, the ledger reached epsilon 5.85 of 3. An unchanged coordinator sends neither.

**Cause.** The round's share of the remaining budget was computed from these values unchecked, and exceeded 1.

**Fix.** The trainer refuses a `progress` outside 0 to 1, and fewer than one remaining round. The share is then at most 1.

**Test.** `test_task_with_an_impossible_schedule_cannot_exceed_the_budget`.
