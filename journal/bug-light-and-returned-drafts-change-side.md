# Lightly revised and returning drafts from shared forms can change their side

**Found by** an independent model that tested the [sides of drafts](bug-draft-from-shared-form-changes-side.md). Both cases are open, and their tests are expected to fail.

| | A draft with 8 of 213 words replaced, in the first scan | A draft at the path of a contract that an earlier scan removed |
| --- | --- | --- |
| Cause | Scattered edits change five shingles each, so the form's other contracts are about as similar. | The side of its unit overrides that of the path. |
| Attempt | A distance ratio of 1 instead of 2.5 | The path's side first in `ASSIGN_SIDES` |
| Result | Contracts follow a held-out blank form, and three tests of that fail. | The test passes, as do the others in `test_replaced_drafts.py`. Not adopted: a draft of another contract that reuses the path would take its side unless it matches its own contract, and that was not measured. |
| Test | `test_lightly_revised_drafts_from_shared_forms_get_one_side_in_the_first_scan` | `test_drafts_from_shared_forms_that_return_at_their_paths_keep_their_sides` |
