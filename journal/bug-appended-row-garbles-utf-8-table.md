# One Windows-1252 row garbled a UTF-8 table

- **Found by** an independent model that tested the new readers.
- **Shown:** a listed name was trained on as mojibake.
- **Cause:** one encoding applied to all rows.
- **Fix:** in a code page, a row whose text is also valid UTF-8 is reported and not used.
- **Test:** `test_row_in_another_encoding_is_exact_or_reported`.
