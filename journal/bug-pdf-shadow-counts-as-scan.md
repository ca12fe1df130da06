# A blurred shadow of decorated text made its PDF page count as a scan

- **Found by:** the model that fixed [shadowed text](bug-pdf-shadowed-text-lost.md).
- **Symptom:** A page of up to 400 characters was left out as scanned if struck or underlined text on it had a blurred shadow.
- **Cause:** Chromium draws that shadow as an image of the page's size, of which 0.13% was painted in the test.
- **Fix:** On such a page, a deflated image does not count if it is transparent except within 24 points of the next text object's line.
- **Cost:** Each deflated image that precedes text on such a page is rendered once more, at 72 dpi. The time was not measured.
- **Tests:** `test_hidden_text_with_a_blurred_shadow_is_skipped` and `test_underlined_text_with_a_blurred_shadow_is_read`. `test_transparent_image_of_text_before_a_stamp_is_a_scan` is the control.
