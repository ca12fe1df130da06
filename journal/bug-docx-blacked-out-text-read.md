# Blacked-out and hidden text of .docx files was read

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Words on a black shape, under a thick line, on solid shading, under a highlight in a styled table, in a hidden text
  box or without a fill were read.
- **Cause:** Only drawings in front of the text were rendered, patterns and hidden drawings were unknown, insertions were drawn in
  their author's color, and a word without an equal word in the PDF was always kept.
- **Fix:** A run's own background decides without a rendering. Every floating drawing is rendered, with changes accepted. Each
  sequence of unmatched words is one token on both sides, and is matched by its context. Drop caps, check boxes, numbers alone in
  a cell and text boxes without a size are now read.
- **Cost:** 44 of 360 public `.docx` files need LibreOffice instead of 42. A row with `w:hidden` is still read: that property hides only the row's end mark.
- **Test:** `test_deleted_text.py`, `test_word_layout.py`
