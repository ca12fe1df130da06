# A gradient highlight or a hatching removed its PDF text

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for decorative strikes](bug-pdf-decorative-strikes-read.md).
- **Symptom:** The text was reported as redacted.
- **Cause:** Any rendered band of up to 0.45 of the font size counted as a rule.
- **Fix:** A band that is no wave must be under 0.25 of the font size, measured at half of its contrast. An oblique segment is no candidate.
- **Test:** `test_other_decorations_remove_nothing` and `test_clipped_hatching_is_not_rendered_and_removes_nothing` in `test_pdf_decorations.py`
- **Cost:** Text under a gradient's band of 0.25 of the font size or more is read, even if it is meant as a strike.
  The limit of 0.45 was the attempt to omit such text, and it lost these highlights. A [later fix](bug-pdf-thick-gradient-strike-read.md) also tests the color and the elevation.
