# Exclusions did not match a pandas Period

- **Found by** the developers, as a known issue.
- **Symptom:** `month=2024-03` left a Parquet row with that period in training.
- **Cause:** the column holds ordinals, such as 650, and its frequency is in the metadata.
- **Fix:** the reader formats them as pandas does, without importing it. For 500 random times in each of 21 frequencies, the results equal those of pandas 3.1, except that a zero fraction of a second is omitted, as for timestamps.
- **Test:** `test_pandas_period_is_matched_without_pandas`.
