# Omitting an RTF paragraph number removed the preceding paragraph

- **Found by:** an independent model that tested the [omission of struck numbers](bug-rtf-struck-paragraph-number-read.md).
- **Symptom:** A visible paragraph was lost if its mark and the following numbered paragraph were tracked deletions. The number of a paragraph that was deleted with its mark was still read.
  A file with 30,000 numbered paragraphs took 251 s instead of 11 s on a shared machine, and the timeout is 300 s.
- **Cause:** All text before a paragraph's first bookmark counted as its label. A bookmark in a deleted group lost its name. LibreOffice's time grows at least quadratically with the number of bookmarks.
- **Fix:** A bookmark encloses each of the first 5,000 labels and keeps its name. Each label of a joined paragraph is decided separately.
- **Limit:** After those 5,000, the number of a struck paragraph is read, as in 86a0f95.
- **Tests:** `test_rtf_labels.py`. Its last test shows the limit and is expected to fail.
