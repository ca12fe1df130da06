# Struck lines of an ordinary PDF redline were read

- **Found by:** an independent model that tested the member's tools.
- **Symptom:** In LibreOffice's PDF exports of random redlines, 753 of 4,787 struck words were read, mostly whole justified lines.
  So was a line whose strike ended at a superscript or an indent, or that had small capitals, often without a report. 0.4.0 has it too.
- **Cause:** A rule was judged by the character nearest to each of its ends. That can be a generated space without a height, a
  superscript, or nothing. Heights were those of PDFium's loose box, which in LibreOffice's files is hardly higher than the glyph.
- **Fix:** The parts of a rule are joined, and each glyph that it spans is tested against its own baseline and font size. A rule that
  extends beyond the text and its spaces is a strike if an annotation draws it. Otherwise it must be drawn after the text, be
  unclipped, not join two upright lines, and either end at the text or be at most twice as long.
- **Result:** None of the 4,787 words is read, and no other word of those files is lost.
- **Test:** `test_pdf_strikes.py`

## Public files

Both versions read 2,269 PDF files: 726 agreements of `applicaai/kleister-nda`, and the files of pdf.js (1,138), the Open Preservation
Foundation (292), pdfplumber (85) and doctor (28). One more has no result from the old version, and is not counted. The files were used
during the work, so they are not held out. The same 75 are refused, and no agreement changes. The text of 25 files changes (model-labelled).

| Change | Files |
| --- | --- |
| Only regain text, mostly of formulas and charts. In 11 of them the strike rule now removes nothing. | 14 |
| Lose text that a line or bar visibly strikes. One redline loses 1,231 more characters. | 4 |
| Lose 1 to 14 other characters of a map or chart. All lost some before, and two also regain some. | 6 |
| Sheet music loses 33 symbols on staff and ledger lines, and lost none before | 1 |

## Failed

- Accepting a rule up to 0.6 of the font size above the baseline removed names under the signature rules of 3 agreements. The limit is 0.5.
- A large operator hangs from its baseline, so a fraction bar "crossed" it and removed its subscripts. One crossed glyph must rise above its baseline.
- Requiring a rule to be as wide as its glyph kept a struck "s" of a real redline.
- Counting a rule as drawn after the text once it follows the first glyph let grid lines remove the labels of charts.
- Removing every glyph near the line of the crossed ones let the border of a low text box remove the text above it.

## Costs and limits

- Reading 100 agreements took 6.4 to 8.4 CPU seconds instead of 5.3 to 6.5, in four alternating runs on a busy machine, before the test for borders was added.
- A rule of the page that extends beyond both ends of its text, and is over twice as long, counts as a table border. So does a
  rule that precedes its text and extends beyond it. The text is read without a report. The first is [partly fixed](bug-pdf-long-strike-read.md).
- Chromium draws the strike of a much larger word inside a struck span along the top of that word. It looks like a signature rule, and the word is read.
