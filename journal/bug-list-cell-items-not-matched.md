# Exclusions missed items of a cell

- **Found by** an independent model that tested the new readers.
- **Shown:** rows that listed the client with commas, on lines or in a tuple were trained on.
- **Cause:** cells were split only at ; and |, and nested values had to be literals.
- **Fix:** further separators, and quoted items and keys in any nesting.
- **Test:** `test_pattern_withholds_the_same_records_in_every_format`.
