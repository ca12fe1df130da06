# The visible words of a PDF redline were reordered

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** With strikes on adjacent lines, a paragraph was read as two columns: 11 of 200 paragraphs from LibreOffice, and 16 of 200 from Chromium.
  With longer and more frequent deletions, 49 and 55. A number that remained alone in the middle of a struck line was removed as a page number.
- **Cause:** Hidden characters were blanked before a line was split at its gaps. Their width looked like a gutter, or like the space around a page number.
- **Fix:** The line is also split with its hidden characters. The visible parts of each such fragment are joined, and get its width.
  A number in a fragment that is much wider than its text is no page number.
- **Result:** None of those paragraphs is reordered. None of 726 public agreements changes. Of 1,208 test files of pdf.js and Tika, none loses or gains a word,
  and seven change their order or line breaks: three have interrupted lines joined, one has a row of symbols joined, and three move one or two short lines,
  such as the label of a diagram. One of these moves is for the worse: two labels now precede a list with partly hidden lines, instead of following it.
- **Test:** `test_strikes_on_adjacent_lines_keep_the_word_order` and `test_number_in_a_struck_line_is_no_page_number` in `test_pdf_strikes.py`

## Rejected

- Never splitting at a gap that contains hidden characters would join two real columns if a strike touches their gutter.

## Costs and limits

- A page with hidden text is split twice.
- With a character spacing of 2 points, PDFium separates the letters, and the space between two runs can count as a gutter. That has [its own fix](bug-pdf-character-spacing.md).
