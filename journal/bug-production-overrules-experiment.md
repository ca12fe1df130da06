# Production's later decision replaced an experiment's

- **Found by** an independent model that tested the fix for [common text across runs](bug-experiment-decides-common-text.md), of which it is a regression.
- **Shown:** the experiment trained on quotations that it had withheld.
- **Cause:** it used its own decision only until one was stored for all runs.
- **Fix:** its own always applies.
- **Test:** `test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld`.
