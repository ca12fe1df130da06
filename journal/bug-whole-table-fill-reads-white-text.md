# White text was read over a table fill that is not rendered

- **Found by:** an independent model that tested the [resolution of table styles](bug-table-style-strike-read.md).
- **Symptom:** White text was read without a report if the table's style had a fill in a `w:tblStylePr` of the type `wholeTable`. 86a0f95 left it out.
- **Cause:** The text was compared with that fill, which LibreOffice does not render. Word was not available.
- **Fix:** That type is ignored, as in 86a0f95.
- **Test:** `test_white_text_is_skipped_although_the_region_of_the_whole_table_has_a_fill`
