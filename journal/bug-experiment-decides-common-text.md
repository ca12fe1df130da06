# An experiment decided what is common text in production

- **Found by** an independent model that tested a member.
- **Symptom:** if an experiment on other data noticed a pattern first, production withheld all 200 instances of a form, or trained on a quotation that was common only in the experiment.
- **Cause:** since each run reads the others' excluded files, any run could store the comparison.
- **Fix:** as in 0.6.0, only a run in whose data the pattern has matched stores it. Another one compares for itself.
- **Cost:** it repeats that comparison at each scan until the first has scanned.
- **Rejected:** ownership by the text's path, because a file in both runs' data has the path of the one that was read first. Counting the contracts of all corpora, because reading a running trainer's corpus blocks its commits.
- **Limit:** if the pattern matches in both, the first decides, as in 0.6.0.
- **Test:** `test_experiment_in_whose_data_a_pattern_does_not_match_decides_no_common_text_for_production`.
