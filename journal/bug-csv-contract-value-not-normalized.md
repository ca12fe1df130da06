# The contract 17.0 of a CSV file was not 17

- **Found by** an independent model that tested the new readers.
- **Shown:** a clause of an excluded contract was trained on, and all rows with NA were one contract.
- **Cause:** only floats were normalized.
- **Fix:** one function normalizes the text of every format's value.
- **Test:** `test_missing_and_fractional_contract_numbers_are_those_of_the_source`.
