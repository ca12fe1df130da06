# Open: the number of a struck RTF paragraph is read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads it.
- **Symptom:** The text of a struck numbered paragraph is left out, but its "2." remains as a line. `.docx`, `.doc` and `.odt` are correct.
- **Cause:** `rtf.py` turns the stored label into text, so that it is not counted again. LibreOffice saves that label without strike formatting, although it displays the number as struck.
- **Fix:** None was attempted. The reader would have to distinguish that label from typed text after the conversion.
- **Test:** `test_number_of_a_struck_rtf_paragraph_is_skipped` in `test_word_strikes.py` is expected to fail.
