# A draft of a held-out contract was trained on at the path of a removed contract

**Found by** an independent model that tested the fix for [outages of a share](bug-outage-loses-contracts.md).

**How it showed.** Later drafts of 13 held-out contracts were saved at the paths of 13 deleted training contracts. All 13 were trained on.

**Cause.** The side that the corpus keeps for the path of an absent file was assigned before the grouping, so it overrode the side of the draft's group.

**Fix.** That side applies after the grouping, and only to a group in which no contract has one.

**Cost.** Three index lookups per contract whenever the contracts are grouped.

**Test.** `test_draft_stays_with_its_contract_at_the_path_of_a_removed_one` in `python/tests/test_share_outages.py`.
