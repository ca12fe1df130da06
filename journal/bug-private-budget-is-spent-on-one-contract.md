# A private run can spend its budget on one of 50 prompts (open)

- **Found by** an independent model that tested the fix for [prompts with one instruction](bug-shared-instruction-leaves-no-result.md).
- **Symptom:** 50 contracts with one instruction of 120 words are one unit, on which all of epsilon is spent, as in 0.6.0. So are 260 such contracts beside 40 others. The privacy guarantee holds.
- **Cause:** they resemble drafts, and the refusal needs units of over 50 with nine tenths of the contracts.
- **Not tried:** lower thresholds, which would also refuse members whose few contracts have many real drafts.
- **Test:** `test_private_training_refuses_or_uses_fifty_prompts_that_share_an_instruction`, which is expected to fail.
