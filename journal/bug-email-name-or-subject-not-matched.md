# Exclusions missed names of attachments and long subjects

- **Found by** an independent model that tested the new readers.
- **Shown:** an excluded attachment was trained on.
- **Cause:** only the first name was read, up to a semicolon, and an encoded word had a length limit.
- **Fix:** every name is matched, and a word ends where the next one starts.
- **Test:** `test_each_name_of_an_attachment_is_matched`, `test_attachment_has_its_name`, `test_header_is_matched_among_irregular_ones`.
