# An exclusion hit the wrong row of a filtered Parquet file

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** `matter=103` withheld matter 105.
- **Cause:** the file kept the metadata of a longer range index.
- **Fix:** a range counts only if it has the table's length, as in pandas.
- **Test:** `test_parquet_index_of_consecutive_numbers_is_a_field`.
