# Rows in a code page were refused as UTF-8

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** every row with the completion 违约 in GBK, or NESTLÉ’S in Windows-1252.
- **Cause:** one cell that was also valid UTF-8 sufficed.
- **Fix:** all of the row's text must be, without the rare letters that arise by accident.
- **Test:** `test_row_in_a_code_page_is_read_although_a_cell_is_valid_utf_8`.
