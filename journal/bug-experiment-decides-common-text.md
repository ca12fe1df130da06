# An experiment decided what is common text in production

- **Found by** an independent model that tested a member.
- **Symptom:** if an experiment on other data noticed a pattern first, production withheld all 200 instances of a form, or trained on a quotation that was common only in the experiment.
- **Cause:** since each run reads the others' excluded files, any run could store the comparison.
- **Fix:** as in 0.6.0, only a run in whose data the pattern has matched stores it. An experiment also stores none for a file of another run. Each then compares once for itself, and keeps the result in its corpus.
- **Wrong guess:** that it could compare again at each scan. A tester added 20 quotations later, and they made themselves common (`test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld`).
- **Rejected:** that second rule for production, because a file in both runs' data has the path of the other run, which is read first. Counting the contracts of all corpora, because reading a running trainer's corpus blocks its commits.
- **Limit:** if the pattern matches in both, production can decide for an experiment's file.
- **Test:** `test_experiment_decides_no_common_text_for_production`.
