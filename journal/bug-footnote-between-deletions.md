# A footnote between two deletions of a .doc file was dropped

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** The note was left out and reported as hidden. 0.4.0 read it.
- **Cause:** The rule for fields, whose deletion LibreOffice does not mark, matched any element. A deleted note is marked.
- **Fix:** The rule skips notes.
- **Cost:** A field that is directly between two deletions is still left out and reported, also if it is displayed.
- **Test:** `test_deleted_text.py::test_footnote_between_deletions_of_a_binary_word_file_keeps_its_state`
