# PDF text under a decorative strike was read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads this text.
- **Test:** `test_pdf_decorations.py`, and `test_text_under_a_strike_of_characters_is_skipped` and `test_text_under_a_decorative_strike_is_skipped` in `test_pdf_strikes.py`.
  An independent model that checked the PDF fixes found the four changed tests of that file stricter, since they only lost their `xfail` markers.

| Strike | Cause | Fix |
| --- | --- | --- |
| LibreOffice's "With /" or "With X", overprinted dashes | Only paths, images and annotations were rules | A text object of only such characters strikes the visible text on its baseline, within its clipping path |
| A wave or gradient | Chromium fills a high rectangle with a pattern, and only its box was tested | PDFium renders each pattern, image, curve or clipped path of a line's height alone, and the rule is measured in the pixels |
| A CSS background on text that wraps | The rule extends beyond the text and is clipped | The same |
| Dots | The last dot can end before the center of the last glyph | The rule includes a glyph that its last dot reaches, and a letter or digit that fits in the next gap |

In the rendering of a word-processor file, a strike of characters counts as strike formatting, so that it
[removes no visible word](bug-word-strike-removes-visible-words.md).

## Result

- In 60 generated redlines with 12 kinds of strike, from a seed that was not used during the work, 15 struck or striking characters are read instead of 6,819.
  None of their 22,645 other characters is lost. With the first seed, 3 of 21,914 were: an `i` or `l` that touched a thick wave or dotted line.
- None of 1,934 public PDF files (726 agreements of `applicaai/kleister-nda`, and 1,208 files of pdf.js and Tika) loses a character, and the same 34 are refused.
  None of 550 public word-processor files changes, of which 66 are rendered. The PDF files were used during the work.

## Failed

- Accepting one crossing of the center line for any short wave took a radical sign for a strike in one public file. Only a pattern may have fewer than four.
- Including any glyph that fits in the gap after a dash lost visible commas.
- Taking the background color from whole rows failed for short spans with round corners.

## Costs and limits

- Together with the [fix for character spacing](bug-pdf-character-spacing.md), 200 agreements take 17 to 18 CPU seconds instead of 14 to 16, in three alternating runs.
  That time and the result of the first seed were measured before the fixes for [highlights](bug-pdf-highlighted-text-lost.md), [forms](bug-pdf-form-value-lost.md) and [shadows](bug-pdf-shadowed-text-lost.md).
- The 15 characters are a lone `i` or comma, whose rule is hardly wider than it is high, punctuation after the last dot, and a lone `X` under an `X`,
  of which PDFium keeps one. `test_comma_under_a_thick_wave_is_skipped` is expected to fail.
