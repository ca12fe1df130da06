# A value over the dashes or slashes of a PDF form was left out

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bug-pdf-decorative-strikes-read.md).
- **Symptom:** The value was reported as redacted, also in an AcroForm.
- **Cause:** The test for overprinted characters ignored their drawing order and extent.
- **Fix:** Characters that precede the text are no strike if they extend over a font size beyond it, or are a single glyph with another origin.
- **Test:** `test_value_over_the_blank_of_a_form_is_read` in `test_pdf_overprints.py`
- **Limit:** A value that fills its blank of dashes has the operators of a strike, and is left out with a report.
