# Small PDF text under a very thick wavy strike was read

- **Found by:** the model that wrote the [fix for thick gradient strikes](bug-pdf-thick-gradient-strike-read.md), in generated pages. The bug precedes that fix.
- **Symptom:** Whole words of 10 px under a wave of 3 px are read without a report.
- **Cause:** The thickness is measured vertically, so the slopes of the wave reach the limit of 0.45 of the font size.
- **Fix:** A wave's thickness is measured at its crests.
- **Measured:** No public file changed through it. Five generated pages no longer have a struck `i` or comma read.
- **Test:** `test_small_text_under_a_thick_wave_is_skipped` in `test_pdf_decorations.py`.
