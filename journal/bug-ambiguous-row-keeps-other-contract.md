# An inner line of an ambiguous row did not exclude its contract

- **Found by** an independent model that tested the readers.
- **Shown:** the other records of that line's `"contract"` were trained on.
- **Cause:** only the first line's value was stored.
- **Fix:** a matching field excludes each value that the row may have. A row that is withheld only for another record does not spread further.
- **Test:** `test_matching_line_of_an_ambiguous_row_excludes_its_contract`.
