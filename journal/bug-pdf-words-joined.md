# PDF words were joined if their gaps equaled the spacing of a heading

- **Found by:** an independent model that checked the PDF fixes. It was caused by the [fix for character spacing](bug-pdf-character-spacing.md).
- **Symptom:** "Datedasof1May2024" and "aUS citizen", without a report.
- **Cause:** The width that is most frequent on the page counted as the spacing, and any word of the page confirmed it.
- **Fix:** The spacing exceeds the narrowest nearby gap by less than a space. Letters are not joined if the gaps before and after them equal their spacing.
- **Test:** `test_words_whose_gaps_equal_the_spacing_of_a_heading_stay_separate` and `test_words_of_one_letter_with_the_spacing_of_a_heading_stay_separate` in `test_pdf_spacing.py`
