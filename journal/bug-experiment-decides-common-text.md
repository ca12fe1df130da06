# An experiment decided what is common text in production

- **Found by** an independent model that tested a member.
- **Symptom:** if an experiment on other data noticed a pattern first, production withheld all 200 instances of a form, or trained on a quotation that was common only in the experiment.
- **Cause:** since each run reads the others' excluded files, any run could store the comparison.
- **Fix:** an experiment stores none for a file of another run. It compares once for itself, and keeps the result in its corpus, from which `--print-text` reads it. Production's later decision does not replace it.
- **Wrong guess:** that it could compare again at each scan. A tester added 20 quotations later, and they made themselves common (`test_later_quotations_of_a_text_that_is_excluded_in_another_run_are_withheld`).
- **Rejected:** that rule for production too, because an experiment's later scan then overruled it (`test_later_scan_of_an_experiment_keeps_the_common_text_of_production`). Counting the contracts of all corpora, because reading a running trainer's corpus blocks its commits.
- **Limit:** a stopped production [decides at its next scan](bug-stopped-production-counts-later-quotations.md), from the contracts that it has then, as a member's only run does. And for a file in an experiment's data, whichever run scans first decides for both.
- **Test:** `test_experiment_decides_no_common_text_for_production`.
