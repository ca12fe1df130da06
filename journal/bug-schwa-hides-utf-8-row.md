# One rare letter let a garbled row through

- **Found by** an independent model that tested the last fixes.
- **Shown:** a UTF-8 row with ə in a Windows-1252 table was trained on, with its `--redact` terms.
- **Cause:** [another fix](bug-legacy-rows-refused-as-utf-8.md) accepted a row if any letter looked accidental.
- **Fix:** all must, and ə is not among them. So a cell whose only such bytes are É™, as in a trademark, is refused with a report.
- **Test:** `test_utf_8_cell_in_a_windows_1252_table_is_not_used`.
