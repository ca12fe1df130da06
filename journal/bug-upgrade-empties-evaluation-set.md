# A newly recognized `"Contract"` emptied the evaluation set

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** 29 held-out records of 0.6.0 became 0.
- **Cause:** a stored record was found by its text and its contract.
- **Fix:** one that was stored without a contract is found by its text. The other records of that contract leave training.
- **Test:** `test_held_out_records_stay_held_out_when_a_new_reader_finds_their_contract`.
