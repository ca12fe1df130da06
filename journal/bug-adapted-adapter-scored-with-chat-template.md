# An adapted adapter was scored in the wrong prompt format

**Found by** an independent model that tested the trainer. The adaptation of a `completion` run scored 0.33, and the same weights 1.00 beside `sparsemerge.json`.

**Cause.** `sparsemerge-adapt` did not write that file, so the objective was unknown and the chat template was assumed.

**Fix.** It writes the file. An adapter without an objective gets a warning, and `text+completion` no longer uses the template.

**Test.** `test_member_adapts_the_final_version_offline` in test_adaptation.py.
