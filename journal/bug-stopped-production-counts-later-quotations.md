# A stopped production counts quotations that arrive after an exclusion (open)

- **Found by** an independent model that checked the fixes of the exclusions.
- **Symptom:** production is stopped, an experiment applies a new exclusion, and 20 letters that quote the excluded lease arrive. The experiment withholds them. Production then trains on all 20.
- **Cause:** an experiment [decides common text only for itself](bug-experiment-decides-common-text.md). Production decides at its next scan, and cannot tell which of its new contracts preceded the exclusion.
- **Attempt 1:** once an experiment has its own decision, production counts only the contracts that it had scanned before. That withholds the letters, but also 40 filled-in forms that arrived before the exclusion, and the decision is permanent.
- **Attempt 2:** undo the earlier fix, so that the experiment decides for all. That withholds the letters too, but production loses its forms even if it had scanned them, and trains on a draft whose text is common only in the experiment.
- **Why it stays:** that earlier bug needs only an experiment that notices a pattern first, and both loses data and trains on excluded text. This one also needs many quotations of one passage before production's next scan.
  Release 0.6.0 trains on the same 20 letters; its experiment refuses the pattern. A complete fix needs a snapshot of production's files at the exclusion.
- **Remedy:** `--scan-only` for production right after the exclusion, or a pattern for the letters. With either, it trains on none.
- **Test:** `test_stopped_production_withholds_quotations_that_arrive_after_an_experiment_applied_the_exclusion` is expected to fail. Both attempts fail `test_stopped_production_keeps_the_forms_that_preceded_an_exclusion_in_an_experiment`.
