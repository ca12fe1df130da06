# Exclusions missed an index of consecutive numbers

- **Found by** an independent model that tested the new readers.
- **Shown:** the row of an excluded matter was trained on.
- **Cause:** pandas stores such an index only in the metadata.
- **Fix:** each named range is a field.
- **Test:** `test_parquet_index_of_consecutive_numbers_is_a_field`.
