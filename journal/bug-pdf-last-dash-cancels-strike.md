# Text under a dashed strike was read if the last dash touched the next word

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bug-pdf-decorative-strikes-read.md).
- **Symptom:** The struck text was read without a report if the strike also began over 8 points before it. 86a0f95 left it out.
- **Cause:** The touched glyph counted as crossed. It is drawn after the strike, so the strike counted as the rule of a form.
- **Fix:** A dashed rule is also tested without the extension at its end.
- **Test:** `test_text_is_skipped_if_its_last_dash_touches_a_later_word` in `test_pdf_strikes.py`
