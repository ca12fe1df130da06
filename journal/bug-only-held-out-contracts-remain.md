# New excluded text could leave nothing to train on

- **Found by** an independent model that read the scans.
- **Shown:** in a test whose excluded copies covered all contracts but the evaluation set.
- **Cause:** only a scan gave up the set in that case, and withholding is no scan.
- **Fix:** it applies the same rule.
- **Test:** `test_corpus_has_passages_to_train_on_after_an_exclusion_has_withheld_all_but_the_evaluation_set`.
