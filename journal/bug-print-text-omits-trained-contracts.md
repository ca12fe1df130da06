# `--print-text` omitted contracts that were trained on

- **Found by** an independent model that tested the fix for [common text across runs](bug-experiment-decides-common-text.md), of which it is a regression.
- **Shown:** it reported 10 trained leases as excluded.
- **Cause:** it compared again, without the run's own decision.
- **Fix:** it reads that decision from the corpus.
- **Test:** `test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld`.
