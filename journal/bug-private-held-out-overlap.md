# A private member evaluated contracts that it had trained on

**Finder.** An independent model that tested the member's side.

**Symptom.** After 43 held-out contracts were edited, private training sampled about 54 units instead of 16. The held-out loss and `sparsemerge-adapt` still used all 43.

**Cause.** Private training splits by `group_key`, which an edit changes. Evaluation used the inherited `is_held_out`.

**Fix.** The private split must not depend on other contracts, so it stays. A member that is or was private evaluates only passages that both splits hold out. The cost is a smaller held-out set after edits.
A reviewing model found that with `--distinct-contracts`, 9 of 18 evaluated passages were still trained on through near-duplicates. A passage is now omitted if the `group_key` of any contract with it is for training.
Without that flag, this also omits most passages that a held-out contract shares with its drafts.

**Test.** `test_private_member_evaluates_no_trained_passage` and `test_private_member_evaluates_no_passage_of_a_distinct_near_duplicate`.
