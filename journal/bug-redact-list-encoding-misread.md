# A --redact list with mixed or wrong encodings was misread

- **Found by** an independent model that tested the new readers.
- **Shown:** listed names were trained on.
- **Cause:** ASCII after UTF-16 decodes as Chinese, and mojibake was not repaired.
- **Fix:** appended lines are refused, and an unterminated line or mojibake counts in both readings.
- **Test:** `test_line_that_was_appended_to_a_utf_16_list_is_redacted_or_refused`, `test_garbled_and_quoted_terms_are_redacted`.
