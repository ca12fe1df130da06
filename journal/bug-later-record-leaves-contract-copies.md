# Copies of a contract that a later table excluded were trained on

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** a new record excluded a `"contract"` whose clauses were in an unchanged table. Its signed copy stayed in training.
- **Cause:** only the tables of the same scan were read again.
- **Fix:** the reading of a table with such values records a digest of the excluded ones. Each newly excluded value costs one more reading of all these tables, while training waits.
- **Test:** `test_later_record_that_excludes_a_contract_withholds_the_copies_of_its_records_in_another_file`.
