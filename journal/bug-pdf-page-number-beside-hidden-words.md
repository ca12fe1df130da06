# A page number beside struck or white words was read

- **Found by:** an independent model that tested [the change that caused it](bug-pdf-redline-word-order.md).
- **Symptom:** The text of 4 of 4 single pages ended with the page number.
- **Cause:** A number that shared its fragment with hidden words never counted as a page number.
- **Fix:** It can count as one in the first or last row, if the gap to the adjacent row exceeds `MAXIMUM_LINE_GAP`.
- **Result:** None of 1,934 public PDF files changes.
- **Still open:** Any number that remains alone in such a row is omitted, as before that change. Among 286 generated PDF files, that affects
  the only unstruck cell of a table at the top of a page, and the number of a struck footnote.
- **Test:** `test_page_number_beside_struck_words_is_skipped` in `test_pdf_strikes.py`. `test_number_in_the_struck_last_line_is_read[60]` is expected to fail.
