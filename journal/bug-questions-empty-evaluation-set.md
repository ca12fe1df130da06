# Questions that quote the contracts emptied the evaluation set of the texts

- **Found by** an independent model that tested a member.
- **Symptom:** with one completion record about each contract, the member of a `text` run could not vote.
- **Cause:** the records are split first, and each text then overlapped a trained record.
- **Fix:** if no candidate remains for an empty set, only its own objective is compared. Doing that always would let a `text+chat` run train on quotations of its set where other contracts are available.
- **Limit:** an existing corpus without a set keeps its split, because its contracts may have been trained on. Deleting `corpus.sqlite` chooses one.
- **Test:** `test_texts_have_a_set_although_records_of_another_objective_quote_them_all`.
