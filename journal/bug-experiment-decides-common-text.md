# An experiment decided what is common text in production

- **Found by** an independent model that tested a member.
- **Symptom:** if an experiment on other data noticed a pattern first, production withheld all 200 instances of a form, or trained on a quotation that was common only in the experiment.
- **Cause:** since each run reads the others' excluded files, any run could store the comparison.
- **Fix:** as in 0.6.0, only a run in whose data the pattern has matched stores it. An experiment also stores none for a file of another run. Each then compares for itself.
- **Cost:** it repeats that comparison at each scan until the first has scanned.
- **Rejected:** that second rule for production, which would repeat the comparison without end beside an ended experiment. Counting the contracts of all corpora, because reading a running trainer's corpus blocks its commits.
- **Limit:** if the pattern matches in both, production can decide for an experiment's file.
- **Test:** `test_experiment_decides_no_common_text_for_production`.
