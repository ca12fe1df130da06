# A --redact CSV file lost terms

- **Found by** an independent model that tested the new readers.
- **Shown:** one stray quotation mark disabled the whole list, and 815 was no term.
- **Cause:** a delimiter with invalid quoting was dropped, as was every short number.
- **Fix:** such a delimiter splits without quoting, and only the groups of a longer number are dropped.
- **Test:** `test_each_cell_of_a_typed_list_is_redacted`.
