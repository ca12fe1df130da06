# A UTF-8 cell beside a Windows-1252 cell was trained on garbled

- **Found by** an independent model that tested the last fixes.
- **Shown:** its `--redact` terms were not replaced.
- **Cause:** [another fix](bug-legacy-rows-refused-as-utf-8.md) judged only the whole row.
- **Fix:** in Windows-1252 each cell counts. In other code pages it is still the row, because their short words are often valid UTF-8.
- **Test:** `test_utf_8_cell_in_a_windows_1252_table_is_not_used`.
