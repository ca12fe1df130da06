# Questions about an excluded passage made it common

- **Found by** an independent model that tested a member.
- **Symptom:** 20 records with the same 400 words of an excluded contract were all trained on, and 10 were all withheld.
- **Cause:** each has a question of its own, and so counted as a filled-in form.
- **Fix:** a completion or chat record adds no weight to the fingerprints of an excluded document if it has fewer others than those, and under 48.
- **Wrong guess:** that no record should. A tester then lost all 300 summaries of leases on one form (`test_records_on_the_form_of_an_excluded_document_make_it_common`).
- **Cost:** a record that is mostly its standard clause is withheld, unless other contracts make that clause common. So are [all records on a short form](bug-excluded-form-withholds-all-records.md).
- **Open:** questions with answers of over about 300 words, and an excluded text of a table or an archive. Its objective is not stored, and the instruction of an excluded prompt must stay common. A decision that 0.6.0 stored stays too: deciding again would count the drafts that were added since as forms.
- **Test:** `test_questions_do_not_make_a_passage_of_an_excluded_document_common`, `test_instruction_of_an_excluded_record_is_common`.
