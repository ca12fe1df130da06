# Text with a blurred shadow was left out of a PDF from Chromium

- **Found by:** the model that fixed decorative strikes, in a control that also fails without that fix.
- **Symptom:** Text with `text-shadow: 1px 1px 2px gray` was left out and reported as redacted.
- **Cause:** Chromium writes a transparent copy before the text, at almost the same position. PDFium drops the painted text as a duplicate.
- **Fix:** A transparent text object that precedes an overlapping painted one of the same size is deactivated and moved off the page before the text is loaded.
  The painted one is tested for visibility and strikes as usual.
- **Result:** Five generated files with shadows lose no character, instead of 1,091.
- **Test:** The case with `text-shadow` of `test_other_decorations_remove_nothing`, and `test_hidden_text_with_a_blurred_shadow_is_skipped`, in `test_pdf_decorations.py`
- **[Fixed later](bug-pdf-shadow-counts-as-scan.md):** If the shadowed text was also struck, the whole page was left out and reported as scanned, as it was before this fix.
