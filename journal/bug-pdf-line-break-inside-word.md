# Words on a sparse PDF page were split into letters

- **Found by:** the developer of the [watermark fix](bug-html-fixed-watermark-repeated.md). An independent model that checked it found the cause.
- **Symptom:** `Clause 11` was read as `Clause 1 1`, and a signature page's `Title: CEO` as `T i t l e: C E O`.
- **Cause:** PDFium puts CR and LF before a text object of one glyph on such a page, presumably because it assumes vertical writing. The watermark only changed the page's proportions.
- **Fix:** `_find_inner_line_breaks` removes a line break between adjacent glyphs whose boxes have the same top and bottom.
- **Measured:** 13 of 1,934 public PDFs changed. Twelve lost only spaces, among them nine contracts with split words. In the other, a running footer is now recognized and removed.
  One of 330 web pages changed, from `1 1 1` to `111`, and none of 550 word-processor files.
- **Limits:** Small capitals are still separated from their larger initial, as in `O THER`.
- **Test:** The third case of `test_fixed_generated_text_is_not_repeated`.
