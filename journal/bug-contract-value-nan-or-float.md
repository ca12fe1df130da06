# A "contract" of NaN was one contract, and 7.0 was not 7

- **Found by** an independent model that tested the member's programs.
- **Shown:** private training counted the wrong units.
- **Cause:** the value was turned into text as it was.
- **Fix:** NaN is missing, and a whole float is an integer.
- **Test:** `test_missing_and_fractional_contract_numbers_are_those_of_the_source`.
