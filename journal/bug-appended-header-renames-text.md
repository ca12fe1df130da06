# The rows below an appended header were lost

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** with "content" in place of "text", each was reported as unreadable.
- **Cause:** only the first header's name counted as the text.
- **Fix:** the text column keeps that name.
- **Test:** `test_appended_table_can_have_other_names`.
