# Short records of an excluded contract's copy were trained on

- **Found by** an independent model that tested the data connectors.
- **Shown:** the title and the break fee of a copy with one record per paragraph stayed in training.
- **Cause:** each record was compared alone.
- **Fix:** the records of a `contract` are also compared as one text, and withheld together. Common text is counted by contracts too: as records, 100 instances of a clause are copies, and never become common. One overlapping record does not withhold its contract, because contracts share headings.
- **Test:** `test_all_records_of_a_copy_of_an_excluded_contract_are_withheld`, and `test_common_clauses_of_an_excluded_contract_do_not_withhold_the_contracts_in_records`.
