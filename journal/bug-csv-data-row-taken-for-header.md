# A data row of a CSV file was taken for its header

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** a pandas file trained on its titles, and 27 of 80 semicolon or tab files of contracts yielded nothing.
- **Cause:** the widest of ten rows with a cell that ends in "text", "content" or "body" won, under any delimiter.
- **Fix:** the first such row wins, and one below other rows only if those [cannot be a table](reading-without-guessing.md).
- **Test:** `test_round_trip_through_python_csv`, `test_table_without_a_trained_column_is_refused`.
