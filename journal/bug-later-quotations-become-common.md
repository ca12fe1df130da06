# Quotations that arrived after an exclusion made themselves common

- **Found by** an independent model that tested the fix for [common text across runs](bug-experiment-decides-common-text.md), of which it is a regression.
- **Shown:** 20 later quotations were trained on.
- **Cause:** a run compared the text again at each scan.
- **Fix:** it decides once, and keeps that in its corpus.
- **Test:** `test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld`.
