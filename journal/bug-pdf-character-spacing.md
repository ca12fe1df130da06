# PDF text with expanded character spacing was split into letters and reordered

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** With a spacing of 2 points, "Buyer" was read as "B u y e r", and the ends of lines followed their paragraph, without a report.
- **Cause:** PDFium generates a space in each wide gap, and drops a drawn space that follows it. The expanded gap between two words also counted as a gutter.
- **Fix:** `pdf_spacing.py` measures the gaps from the origins and the fonts' widths. The spacing at a gap is the nearby width that is most frequent on the page,
  and a wider gap or a drawn space ends a word. The limit for a gutter grows by twice the spacing. Glyphs that may be table cells are reported as possibly garbled.
- **Test:** `test_pdf_spacing.py`, and `test_redline_with_expanded_character_spacing_keeps_its_order` in `test_pdf_strikes.py`

## Result

- In 80 files from LibreOffice and Chromium with spacings of 1 to 6 points, from a seed that was not used during the work, none of 11,003 words is wrong, instead of 5,242.
  No file is reordered, instead of 33.
- Of 1,934 public PDF files, none loses or moves a character, and 12 lose spaces (model-labelled), with the later fixes for [words](bug-pdf-words-joined.md) and [cells](bug-pdf-table-cells-joined.md).
  Ten have words or test strings joined, such as "WITNESSETH" in an agreement.
  Two are lists of a font's glyphs, which are joined wrongly, one without a report. Eight files get a new report, two of them among the 726 agreements.

## Failed

- PDFium's loose boxes include the overhang of italic glyphs, and the median of the adjacent gaps is a word gap near short words. With both, 74 of 10,554 words were wrong.
- A fixed tolerance for kerning joined "REASONS AND" and "v1, v2,". It is at most half of the spacing.

## Costs and limits

- A row of single letters in narrow cells has the geometry of an expanded word, and is now joined. That is reported only from 0.48 of the font size on.
  `test_letters_in_narrow_table_cells_stay_separate` is expected to fail.
- From 0.75 of the font size on, letters stay separate. Words of under five letters, and gaps of over twice the font size, are then not reported, because ordinary tables have them.
