# Contracts with over 50 records were never held out

- **Found by** an independent model that tested the data connectors.
- **Shown:** 200 contracts with one record per line had no evaluation set.
- **Cause:** the test for a standard form counted records.
- **Fix:** it counts contracts.
- **Test:** `test_contracts_with_many_records_are_held_out`.
