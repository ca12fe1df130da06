# With an instruction, questions still make an excluded passage common (open)

- **Found by** an independent model that checked the fixes of the exclusions.
- **Symptom:** 200 questions each have one instruction and one of ten passages of an excluded document, both of 120 words. 159 are trained on, and 199 in 0.6.0.
- **Cause:** a record counts as a [question](bug-questions-make-excluded-passage-common.md) only if the passage is over half of it, and the instruction counts as its own text.
- **Tried earlier:** without that condition all are withheld, but so are [all records on the document's form](bug-excluded-form-withholds-all-records.md).
- **Not tried:** a second pass that leaves out the text which many records share.
- **Test:** `test_questions_with_an_instruction_do_not_make_an_excluded_passage_common`, which is expected to fail.
