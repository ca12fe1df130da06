# A data row after an empty line replaced the header

- **Found by** an independent model that tested the new readers.
- **Shown:** a column of file formats was trained on.
- **Cause:** a later row with the cell `text` made every earlier header a title.
- **Fix:** a row of names is a title only if the later row differs from the rows below it, and exclusions match under both.
- **Test:** `test_header_is_found_below_titles_and_above_rows_that_resemble_it`.
