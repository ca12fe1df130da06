# The joined strike of a table row counted as a border

- **Found by:** an independent model that tested [the change that caused it](bug-pdf-struck-row-cell-read.md).
- **Symptom:** In a PDF from Chromium with one rule per cell, a struck row with an empty first cell or with borders was read completely: 5 of 9 layouts.
- **Cause:** The joined rule replaced those of the cells, and extended too far beyond the text or touched both borders.
- **Fix:** The rule of each cell is tested in addition to the joined one.
- **Result:** None of 1,934 public PDF files changes. In 3 of the 9 layouts, short cells are still read, as before that change, because their own rules look like borders too.
- **Test:** `test_strike_of_a_table_row_with_empty_cells_is_no_border` in `test_pdf_strikes.py`
