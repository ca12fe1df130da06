# A short centered cell of a struck table row was read

- **Found by:** an independent model that tested [the change that caused it](bug-pdf-strike-test-regressions.md).
- **Symptom:** In a PDF from Chromium with one rule per cell, the other cells were left out, but "Acme" was read.
- **Cause:** To keep a period between two strikes, parts were joined only across 0.5 points. The cell spacing is 1.5, and the cell's own rule looked like a border.
- **Fix:** Two parts that are longer than a dash are joined across up to 3 points, unless a glyph has its center in the gap and is within 6 points of their height.
- **Result:** None of 1,934 public PDF files loses or gains a word.
- **Test:** `test_strike_of_a_table_row_continues_across_the_cell_spacing` in `test_pdf_strikes.py`
