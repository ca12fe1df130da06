# An appended header in another letter case was a data row

- **Found by** an independent model that tested the new readers.
- **Shown:** the fields of the second export got the wrong names, so an excluded row was trained on.
- **Cause:** names were compared exactly.
- **Fix:** a row that names a trained column and has most of the header's names, normalized, is a header.
- **Test:** `test_header_is_found_below_titles_and_above_rows_that_resemble_it`.
