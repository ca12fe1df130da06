# The test of each glyph for a PDF strike had regressions

- **Found by:** an independent model that tested [that change](bug-pdf-redline-struck-lines-read.md).
- **Test:** `test_pdf_strikes.py`

| Symptom | Cause | Fix |
| --- | --- | --- |
| A period, comma or "I" between two strikes was lost | All parts with a gap of up to 3 points were joined | Only dashes of up to 4 points may have that gap, and other parts 0.5 |
| Capitals under a line annotation were read | The limit of 0.5 of the font size, which is for signature rules | The limit for annotations is 0.6 |
| A name on a form rule was lost under a watermark | The watermark's box counted as text of the line | Boxes of three times the font size are ignored |
| A line with "(" under a signature rule or double underline was lost | A tall glyph raised its font size | Only a glyph above 1.2 times the stated size does |
| A subscript at the start of an underline was lost | Only the preceding glyph was examined | The following one is too |
| A strike under a curved clipping path was ignored | Such a path counted as clipping the rule | Not if the text has the same path |

- **Result:** None of 4,787 struck words of random redlines is read, and no other word is lost. Of 2,270 public PDF files, three
  change: a chart regains a label, sheet music regains two symbols, and a map loses two characters. No agreement changes.
- **Limit:** An underline under a subscript alone has the position of a strike, and removes it. An expected-to-fail test shows it.
  Its rule is 0.3 of the subscript's size above the subscript's baseline, so a struck subscript has the same operators, and no reader can tell them apart.
