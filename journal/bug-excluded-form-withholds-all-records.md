# One excluded document withheld every record on its form

- **Found by** an independent model that tested the fix for [questions about a passage](bug-questions-make-excluded-passage-common.md), of which it is a regression.
- **Shown:** none of 300 summaries of leases remained, and the trainer exited.
- **Cause:** no completion or chat record made text common.
- **Fix:** only a record that is mostly the passage counts as a question.
- **Test:** `test_records_on_the_form_of_an_excluded_document_make_it_common`.

## Open: a short form

- **Symptom:** 200 completion records each have 600 words of a form and 200 others. After the exclusion of one document on that form, none remains, and the trainer exits with 1. Release 0.6.0 keeps them.
- **Cause:** such a record counts as a [question about the document](bug-questions-make-excluded-passage-common.md), and so makes nothing common.
- **Attempt:** count a record that has over half of a document's fingerprints. The forms return, but 30 questions that each quote all of an excluded contract except its heading are then trained on.
  No threshold separates the two: in both, the document and each record are the shared text and a few words of their own.
- **Why it stays:** the earlier bug trains on an excluded contract, which cannot be undone. This one reports each withheld record, and is reversible.
- **Changed:** the error and the warning named only backups as a cause, and now name forms too.
- **Remedy:** exclude the document as a JSON Lines record, with another spelling of the pattern. All 200 records return, and a copy of the document stays withheld.
- **Test:** `test_records_on_the_short_form_of_an_excluded_document_make_it_common` is expected to fail. The attempt fails `test_questions_that_quote_all_but_the_heading_of_an_excluded_document_are_withheld`.
  `test_error_names_the_excluded_form_that_withholds_all_records_and_its_remedy_restores_them` shows the message and the remedy.
