# Prompts that were added later were dropped as overlaps

- **Found by** an independent model that tested the fix for [prompts with one instruction](bug-shared-instruction-leaves-no-result.md), of which it is a regression.
- **Shown:** 487 of 500 new prompts with a shared instruction were not trained on.
- **Cause:** the evaluation set kept the instruction's fingerprints.
- **Fix:** it stores only the own text of its records.
- **Test:** `test_added_prompts_that_share_an_instruction_are_trained_on`.
