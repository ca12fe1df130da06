# Text that only a table style strikes was read

- **Found by:** an independent model that tested the [comparison with the rendering](bug-word-rendered-strike-read.md).
- **Symptom:** A struck header row was read if the page header had its text. In a file that needs no rendering, it was always read, and so was a hidden one.
- **Cause:** The reader ignored the conditional formatting of table styles, `w:tblStylePr`.
- **Fix:** It resolves that for the first and last rows and columns, bands and corners. A nested table inherits only the background.
- **Failed:** At first a nested table inherited its cell's strike, which lost 19 visible cells in the comparison below.
- **Result:** In 60 random tables, LibreOffice strikes 282 cells. All were read; now none is, and no visible one is lost. None of 889 public files changes. Word was not available.
- **Tests:** `test_cells_that_a_table_style_strikes_or_hides_are_skipped` and the three tests after it. Two older tests of the rendering now disable this resolution, so that they still test the rendering.
