# An accent after 128 KiB of ASCII defeated an exclusion

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** the client "Müller GmbH" of a Windows-1252 file was trained on.
- **Cause:** the encoding was detected from the prefix, and an undecodable field matched nothing.
- **Fix:** the sample is the file's bytes that are not ASCII, wherever they are. Fields that are not Unicode match in every code page.
- **Test:** `test_encoding_is_detected_after_a_long_ascii_prefix`, `test_field_in_any_code_page_is_matched_or_refused`.
