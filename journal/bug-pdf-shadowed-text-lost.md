# Open: text with a blurred shadow is left out of a PDF from Chromium

- **Found by:** the model that fixed decorative strikes, in a control that also fails without that fix.
- **Symptom:** Text with `text-shadow: 1px 1px 2px gray` is left out and reported as redacted.
- **Cause:** Chromium writes two text objects at almost the same position. PDFium drops the second as a duplicate, and the first counts as hidden.
- **Test:** The case with `text-shadow` of `test_other_decorations_remove_nothing` in `test_pdf_decorations.py` is expected to fail.

No fix was attempted. Deactivating the first copy before the text is loaded may be one.
