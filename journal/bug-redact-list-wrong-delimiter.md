# A --redact list was split at the wrong delimiter

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** with semicolons between contacts, no name of a comma-separated list was redacted.
- **Cause:** a semicolon in half of the lines chose the delimiter.
- **Fix:** each delimiter that gives equal rows counts, and the items of a cell are terms too. A list that is not Unicode counts in every code page.
- **Test:** `test_each_cell_of_a_list_is_redacted_whatever_the_other_cells_hold`, `test_short_list_is_read_in_any_code_page`.
