# A pattern missed a ZIP name in another code page

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `Møller` in code page 850 was read as `M¢ller`, and trained on.
- **Cause:** names without the UTF-8 flag were taken as code page 437.
- **Fix:** the Unicode Path field is read, and the raw name matches in every code page.
- **Test:** `test_name_in_any_code_page_is_matched`, `test_unicode_path_field_names_a_member`.
