# Deleting a training contract moved the draft of a held-out one into training

- **Found by:** an independent model that tested [the change that caused it](bug-replacing-draft-changes-side.md).
- **Symptom:** Among contracts from shared forms, a draft was added beside each held-out contract, and a fifth of the training files was deleted.
  Of 71, 70 and 48 drafts, 14, 20 and 14 were for training. Now none is.
- **Cause:** A new group was compared only with removed contracts, so a similarity of 0.56 to one overrode 0.99 to a retained contract.
- **Fix:** `match_sketches` also gets the retained sketches. A more similar one cancels the match, and the group takes the side of its unit.
- **Cost:** A scan that both removes and adds contracts indexes all sketches twice. With one replaced file beside 20,000 records from one form,
  it takes 4.0 to 5.0 s instead of 3.2 to 3.6 s (3 consecutive scans each, on a shared machine).
- **Test:** `test_drafts_of_a_retained_contract_ignore_a_less_similar_removed_one` and
  `test_removing_training_contracts_moves_no_draft_from_the_same_form_into_training` in `test_replaced_drafts.py`
