# OCR text under its scan is lost if it is short or displaced (open)

- **Found by:** an independent model that moved real OCR layers under their images.
- **Symptom:** OCRmyPDF's `graph_ocred.pdf` lost all 21 words, and another page 21% of its words, each with a report. Invisible OCR text, which
  `ocrmypdf` writes, is not affected.
- **Cause:** A page with a scan and at most 400 drawn characters counts as a scan with a stamp, unless such pages have more distinct text in all. That is
  as in 0.4.0. On a longer page, a line whose spaces are not those of the scan counts as [covered text](bug-text-under-scan-read.md).
- **Failed:** Without the rule for stamps, 20 of the 21 words were read, but so were a price and a name under the scan of a different signature page, because
  a line of under five words cannot be compared. With an offset for each line instead of one for the page, the displaced lines were read, but so were
  replaced lines. Only OCR could compare the words.
- **Measured:** Of 14 upright pages with Tesseract's layers in OCRmyPDF's tests, the 7 with at most 61 words lost all, and the other 7 lost at most 2%. The page that lost 21% was not among
  them, so its test has generated lines.
- **Tests:** `test_short_ocr_text_under_its_scan_is_read` and `test_ocr_lines_that_are_displaced_from_their_scan_are_read` are expected to fail.
  `test_short_lines_under_a_scan_of_a_signature_page_are_skipped_and_reported` fails with the first attempt.
