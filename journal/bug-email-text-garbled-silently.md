# The text of an email part was garbled silently

- **Found by** an independent model that tried other projects' public bug reports.
- **Shown:** ISO-2022-JP was trained on as escape sequences, and € became ¤.
- **Cause:** an attachment's charset was ignored, and a failed decoding suppressed.
- **Fix:** every text part is decoded in its charset with Windows' extensions, a failure is reported, and undeclared ISO-2022 is refused.
- **Test:** `test_text_is_read_in_its_declared_charset`, `test_undeclared_escape_sequences_are_not_text`.
