# A strike that extends far beyond both ends of its PDF text counted as a border (partly fixed)

- **Found by:** the model that wrote [the test for strikes](bug-pdf-redline-struck-lines-read.md).
- **Symptom:** A short word under a long line was read without a report, such as a centered cell of a struck row.
- **Cause:** Any rule beyond both ends that was over twice as long as the text counted as a border.
- **Fix:** Such a rule is a strike if it is one line or dashed, is drawn after the text, is under 300 points long and joins no upright lines.
- **Result:** None of 1,934 public PDF files changes. Of 286 generated ones, one loses a struck cell.
- **Test:** `test_text_under_a_much_longer_strike_is_skipped` in `test_pdf_strikes.py`

## Failed

- Without the limit on the length, no public file changes either, but `test_underlines_and_table_rules_do_not_strike_text` loses the text that a page-wide table rule crosses.
  `test_other_rules_remove_nothing` requires the same for a border with a part for each cell.
- Also accepting rules that precede their text lost characters in 13 public files, 12 of them copies of one paper, and the typed name in 27 generated forms.

A strike can have the same operators as each of these rules, so `test_text_under_a_strike_that_looks_like_another_rule_is_skipped` is expected to fail.
