# An attachment with an unquoted or no name was not read

- **Found by** an independent model that tested the member's programs.
- **Shown:** its saved copy escaped the sender's exclusion.
- **Cause:** the name was cut at a space, and only a suffix chose the reader.
- **Fix:** the whole name is kept, and the content type supplies a missing suffix.
- **Test:** `test_attachment_has_its_name`.
