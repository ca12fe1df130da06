# Among contracts from templates, a bundle with a held-out contract was trained on

- **Found by** a model that tested the evaluation set.
- **Shown:** a held-out contract between two other texts, among 80 generated contracts.
- **Cause:** with common templates, only near-duplicates of the set were dropped.
- **Fix:** so is a contract with nine tenths, and at least 30, of the uncommon fingerprints of a held-out one. A shorter excerpt still looks like a template's clause.
- **Test:** `test_copied_passage_of_the_set_is_not_trained_on_among_contracts_from_templates`.
