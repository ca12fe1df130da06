# Parquet records differed from those of JSON Lines

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** each tool call had the other tools' arguments as null, and the JSON type gave no record.
- **Cause:** Arrow's Python values were taken for JSON values.
- **Fix:** each column is converted by its type, without the null fields of structs.
- **Test:** `test_tool_calls_are_equal_in_parquet_and_json_lines`.
