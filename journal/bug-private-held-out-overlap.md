# A private member evaluated contracts that it had trained on

**Finder.** An independent model that tested the member's side.

**Symptom.** After 43 held-out contracts were edited, private training sampled about 54 units instead of 16. The held-out loss and `sparsemerge-adapt` still used all 43.

**Cause.** Private training splits by `group_key`, which an edit changes. Evaluation used the inherited `is_held_out`.

**Fix.** The private split must not depend on other contracts, so it stays. A member that is or was private evaluates only passages that both splits hold out. The cost is a smaller held-out set after edits.

**Test.** `test_private_member_evaluates_no_trained_passage`.
