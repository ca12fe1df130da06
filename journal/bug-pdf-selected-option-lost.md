# An X that selects an option removed a letter of it (partly fixed)

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bug-pdf-decorative-strikes-read.md).
- **Symptom:** "M F" with an X over the M was read as "F", with a report.
- **Cause:** Any X over a letter of the same font counted as its strike.
- **Fix:** A single X strikes only a glyph with the same origin, as LibreOffice draws it. Otherwise both are read.
- **Failed:** Also accepting the same center still removed the letter in three of the finder's four options.
- **Test:** `test_x_that_selects_an_option_removes_no_letter` in `test_pdf_overprints.py`
- **Open:** An X with exactly that origin has the operators of a strike. `test_x_at_the_origin_of_an_option_removes_no_letter` is expected to fail.
