# White text was read in a cell that clears its table style's fill

- **Found by:** an independent model that tested the [resolution of table styles](bug-table-style-strike-read.md).
- **Symptom:** White text in a header or banded row whose shading is "No Color" was read without a report. 86a0f95 left it out.
- **Cause:** A `w:shd` without a fill was ignored, so the text was compared with the conditional fill of the style, and the file was not rendered.
- **Fix:** Any `w:shd` of a cell overrides that fill, and the rendering decides.
- **Limit:** With `w:val="nil"` instead of `w:fill="auto"`, the text is read, as in 86a0f95. Word was not available to show that cell.
- **Test:** `test_white_text_is_skipped_if_its_cell_clears_the_fill_of_the_table_style`
