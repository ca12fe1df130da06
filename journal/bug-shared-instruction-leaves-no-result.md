# Prompts that share an instruction were one contract

- **Found by** an independent model that tested a member.
- **Symptom:** with an instruction of 120 words before clauses of 30, nothing was held out, so the run had no result. Private training spent its budget on one of 300 records.
- **Cause:** the records resemble each other enough to be drafts, and a unit of over 50 is never held out.
- **Fix:** an empty set takes one in twenty of those records, if no other record overlaps what is not common in them, and that is 8% of their fingerprints. Without this share, a tester's drafts were held out while 94% of their text was trained on. Private training is refused if such units have nine tenths of the contracts as drafts, and names `--distinct-contracts`.
- **Regression:** prompts with 2 to 8 words of their own that were added later were dropped as overlaps. The index reports at most 16 texts for a fingerprint, and the set kept the instruction's fingerprints. Now 16 overlaps reject all candidates, and the set stores only their own text (`test_added_prompts_that_share_an_instruction_are_trained_on`).
- **Rejected:** taking them without that comparison, because all other questions about the same context would be dropped from training. Ignoring a shared prefix for privacy, because drafts share one too.
- **Open:** records that differ in a few words still give no set (`test_short_questions_about_a_few_contexts_have_a_set`).
- **Open:** as in 0.6.0, one of 17 to 50 drafts can be held out while the others are trained on (`test_no_draft_is_held_out_while_its_other_drafts_are_trained_on`).
- **Test:** `test_prompts_that_share_an_instruction_have_a_set_and_keep_their_training_data`, `test_private_training_refuses_prompts_that_count_as_drafts_of_one_contract`.
