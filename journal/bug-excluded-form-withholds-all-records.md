# One excluded document withheld every record on its form

- **Found by** an independent model that tested the fix for [questions about a passage](bug-questions-make-excluded-passage-common.md), of which it is a regression.
- **Shown:** none of 300 summaries of leases remained, and the trainer exited.
- **Cause:** no completion or chat record made text common.
- **Fix:** only a record that is mostly the passage counts as a question.
- **Test:** `test_records_on_the_form_of_an_excluded_document_make_it_common`.
