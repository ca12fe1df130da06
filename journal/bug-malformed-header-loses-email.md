# One irregular header lost an email and its sender's exclusion

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** `Cc: partner@` made the email unreadable, so a saved copy of its attachment was trained on.
- **Cause:** Python's default policy raises arbitrary exceptions when a header is read.
- **Fix:** the parser only splits the parts, and each header is decoded on its own.
- **Test:** `test_header_is_matched_among_irregular_ones`, `test_irregular_email_withholds_the_copies_of_its_text`.
