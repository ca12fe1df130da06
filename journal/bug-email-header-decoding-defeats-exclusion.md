# A header in two encoded words escaped its exclusion

- **Found by** an independent model that tested the member's programs.
- **Shown:** a long Cyrillic name, and subjects with Windows' characters under the labels iso-8859-1 and gb2312, were trained on.
- **Cause:** Python's address parser keeps the space between encoded words, and decodes with the strict codecs.
- **Fix:** adjacent words are joined, and decoded in the superset that mail programs use.
- **Test:** `test_header_is_matched_among_irregular_ones`.
