# A title of two cells refused its table

- **Found by** an independent model that tested the new readers.
- **Shown:** tables that 0.6.0 read were unsupported.
- **Cause:** any full row above the header counted as the start of another table.
- **Fix:** a name of one word above long texts is a header. Exclusions also match under the names of the full rows above it.
- **Test:** `test_header_is_found_below_titles_and_above_rows_that_resemble_it`.
