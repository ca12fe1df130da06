# A tracked replacement in a footnote lost its new text

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** In a `.docx` file with a floating shape or a row of fixed height, a note with a deleted "30" and an inserted "45" had neither. 0.4.0 lost only words that repeated the deleted ones.
- **Cause:** Changes were accepted only in the main part before rendering. LibreOffice drew the note's deletion as a strike, and "45" was matched to the hidden "3045".
- **Fix:** Changes are also accepted in footnotes, endnotes, headers and footers.
- **Result:** None of 550 word-processor files from the tests of Apache POI and Tika changes. Of these, 509 are readable and 66 are rendered.
- **Test:** `test_tracked_replacement_in_a_note_is_accepted` in `test_word_strikes.py`
