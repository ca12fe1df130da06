# The time to render the decorations of a PDF page was quadratic

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bug-pdf-decorative-strikes-read.md).
- **Symptom:** A page with 160,000 clipped lines took 224 s instead of 15 s.
- **Cause:** PDFium visits every object of the page to render one decoration.
- **Fix:** Oblique segments are not rendered, and a page has a limit of 300 million visits. A decoration beyond it counts as a rule through its center,
  so text that it fits is left out and reported.
- **Test:** `test_text_under_a_decoration_beyond_the_rendering_limit_is_skipped` in `test_pdf_decorations.py`
