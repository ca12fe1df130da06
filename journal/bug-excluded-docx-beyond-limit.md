# An excluded DOCX beyond a limit counted as damaged

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** its copies were trained on.
- **Cause:** that limit, and an embedded document, raised the error of damage.
- **Fix:** both stop the scan.
- **Test:** `test_intact_excluded_file_beyond_a_limit_stops_each_scan_until_it_is_skipped`.
- **Open:** text in an unsupported encoding only causes a warning, because a binary file looks the same.
