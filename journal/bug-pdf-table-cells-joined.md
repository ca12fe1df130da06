# Equally spaced cells of a PDF table were joined (partly fixed)

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for character spacing](bug-pdf-character-spacing.md).
- **Symptom:** "Rate 5678" without a report, and "YNNY" with one.
- **Cause:** Two equal gaps between letters confirmed a spacing for the whole page.
- **Fix:** A single word needs four equal gaps. Digits also need spaced letters of their font size. All of the finder's tables now keep their cells.
- **Test:** `test_letters_in_narrow_table_cells_stay_separate` and `test_digits_in_table_cells_with_the_spacing_of_a_heading_stay_separate` in `test_pdf_spacing.py`
- **Cost:** A single expanded word of three or four letters stays split, with a report.
- **Open:** Five equally spaced letters, and digits with the size and spacing of a heading, are still joined. They have the operators of an expanded word or year,
  so a higher limit would split headings such as "LEASE". Both cases have a test that is expected to fail.
