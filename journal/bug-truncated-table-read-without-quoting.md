# A truncated table was read without quoting

- **Found by** an independent model that tested the new readers.
- **Shown:** the lines of its last text lost their client.
- **Cause:** only commas kept their quoting at an unexpected end.
- **Fix:** every delimiter does, and the row is reported.
- **Test:** `test_numbered_clauses_stay_in_their_row_wherever_the_file_ends`.
