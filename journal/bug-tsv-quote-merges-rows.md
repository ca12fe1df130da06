# A quotation mark merged the rows of a TSV file

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** nine rows became one record of another client, with three excluded rows in it.
- **Cause:** CSV's quoting was applied to every file.
- **Fix:** the quoting is the first under which the whole file is valid. Where two are, a record gets the fields of both.
- **Test:** `test_round_trip_without_quoting`, `test_ambiguous_quoting_leaks_no_excluded_row`.
