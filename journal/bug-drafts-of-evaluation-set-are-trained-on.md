# Drafts were held out while their near-duplicates were trained on

- **Found by** an independent model that tested the fix for [prompts with one instruction](bug-shared-instruction-leaves-no-result.md), of which it is a regression.
- **Shown:** with 70 drafts of each contract, 94% of the held-out text was trained on.
- **Cause:** a draft counted as an instance of a form.
- **Fix:** an instance needs 8% of own fingerprints.
- **Test:** `test_no_draft_is_held_out_while_its_other_drafts_are_trained_on`.
