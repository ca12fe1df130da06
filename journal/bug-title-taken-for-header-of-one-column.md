# A title became the header of one column

- **Found by** an independent model that tested the new readers.
- **Shown:** whole lines were trained on, without fields.
- **Cause:** one footer of another width hid the wider table.
- **Fix:** the width of most rows counts, and the table is refused.
- **Test:** `test_table_without_a_trained_column_is_refused`.
