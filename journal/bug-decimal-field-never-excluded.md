# A numeric field with a fraction was never excluded

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `matter=10452.*` withheld a CSV row, but not the same record in JSON or Parquet.
- **Cause:** only whole floats were turned into text. A nested value had only its innermost key.
- **Fix:** a number matches in its written and its shortest form, and a nested value under each of its keys.
- **Test:** `test_pattern_withholds_the_same_records_in_every_format`.
