# The number of a struck RTF paragraph was read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads it.
- **Symptom:** The text of a struck, hidden or deleted numbered paragraph was left out, but its "2." remained as a line.
- **Cause:** `rtf.py` turns the stored label into text, so that it is not counted again. LibreOffice saves that label without strike formatting, although it displays the number as struck.
- **Fix:** A bookmark marks the end of each label, and survives the conversion. The label is left out and reported if all text after it is. The number of an empty paragraph and a typed number stay.
- **The same mistake elsewhere:** An automatic number before visible text was read although its paragraph mark or list level struck it, or its level hid it. It is now left out and reported.
- **Result:** None of the 550 test files of Apache POI and Tika changes, of which 44 are RTF. Two of the 339 `.docx` files of `nationalarchives/tna-judgments-parser` lose three bullets, whose paragraph marks are struck.
- **Tests:** `test_number_of_a_struck_rtf_paragraph_is_skipped` and the two tests after it in `test_word_strikes.py`.
