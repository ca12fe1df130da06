# Timestamps and long decimals of Parquet did not match

- **Found by** an independent model that tested the new readers.
- **Shown:** patterns that matched in 0.6.0 withheld nothing.
- **Cause:** Arrow spells zones and fractions otherwise than Python, and a float loses digits.
- **Fix:** patterns and values get one form of a timestamp. A decimal stays text unless a float is exact.
- **Test:** `test_timestamp_matches_in_every_notation`, `test_parquet_value_is_that_of_json`.
