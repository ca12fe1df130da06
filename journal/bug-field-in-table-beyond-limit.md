# A table beyond a limit left copies of its excluded rows

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** with `client=Acme`, and a table in a ZIP file with bzip2.
- **Cause:** only a temporary failure of an uncovered table stopped the scan.
- **Fix:** a limit does too, once a pattern has matched a field.
- **Test:** `test_table_beyond_a_limit_stops_each_scan_only_with_a_pattern_for_fields`.
- **Open:** if an existing pattern matches its first field only after that file was read, the file is not read again (`test_table_beyond_a_limit_stops_the_scan_once_an_earlier_pattern_matches_a_field`).
