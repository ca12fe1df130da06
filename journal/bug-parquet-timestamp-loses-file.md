# One timestamp lost the rest of a Parquet file

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** nanoseconds or the year 9999 in an untrained column made the file unreadable.
- **Cause:** `to_pylist` raises on a value that `datetime` lacks.
- **Fix:** Arrow formats times as text.
- **Test:** `test_parquet_value_is_that_of_json`, `test_parquet_file_of_spark_can_have_the_year_9999`.
