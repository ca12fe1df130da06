# PDF text under a thick gradient strike was read (partly fixed)

- **Found by:** the model that wrote the [fix for highlights](bug-pdf-highlighted-text-lost.md), which caused it.
- **Symptom:** The struck text was read without a report.
- **Cause:** Only the height distinguished a strike from a highlight, with a limit of 0.25 of the font size.
- **Fix:** A higher band of uniform color is a strike if its bottom edge is at least 0.05 of the font size above the baseline, and its luma differs from the
  background's by over 128 and by more than from the text's. The page is rendered without text for this, so that a dark page and a translucent band are measured as displayed.
- **Test:** `test_text_under_a_thick_gradient_strike_is_skipped` and `test_contrast_and_elevation_distinguish_a_strike_from_a_highlight` in `test_pdf_decorations.py`

## Result

- Of 600 pages that Chromium printed with such strikes, 391 are read exactly instead of 22, and 3,306 struck characters are read instead of 13,012.
- None of 2,465 pages with highlights and shadings loses more text.
- None of 1,934 public PDF files and 550 public word-processor files changes.

## Failed

Without the limit of 128, 17 of 330 highlighted pages lost text, such as gray text on a lime or pink band.

## Costs and limits

- Text is still read under a band that reaches the baseline, has less contrast, such as red on black, or is 0.45 of the font size high. Highlights have those properties.
  It is also read under some translucent red bands, in whose rendering no ink is measured. That cause is unknown.
- Each band is rendered a second time, so the time that `MAXIMUM_OBJECT_VISIT_COUNT` allows can double.
