# A dotted or dashed strike removed the first letter of the next word (partly fixed)

- **Found by:** an independent model that [checked the corrections of the readers](bug-strike-fixes-lose-adjacent-text.md).
- **Symptom:** "is due" directly after the strike was read as "s due", with a report.
- **Cause:** Struck text can end anywhere in the gap after the last dash, so a glyph in that gap counted as struck.
- **Fix:** That glyph is read if the strike is drawn after the struck text and before the glyph, as Chromium draws it,
  and the glyph's word continues unstruck in the same text object.
- **Test:** `test_word_is_read_if_an_earlier_dash_overlaps_its_start` in `test_pdf_strikes.py`

## Result

- 1,250 redline pages that Chromium printed lose 75 of 190,735 unstruck characters instead of 169.
- None of them, and none of 9,000 generated pages with dashes, has more struck characters read or more text lost.
- None of 1,934 public PDF files and 550 public word-processor files changes.

## Failed

- Ignoring the drawing order passes `test_word_is_read_if_a_dash_overlaps_its_start`, but read 42 more struck letters on 3,000 pages whose strikes can end inside a word.
  `test_struck_first_letter_in_the_gap_after_the_last_dash_is_skipped` shows that case.
- Without the condition of the same text object, 1 of 1,000 pages from Chromium had one more struck letter read.

## Limits

The letter is still left out if the strike is drawn after it or before all the text, if a dash or wave covers its center, or if it is overprinted with `X`.
A strike of that letter can have the same operators, so `test_word_is_read_if_a_dash_overlaps_its_start` is still expected to fail.
