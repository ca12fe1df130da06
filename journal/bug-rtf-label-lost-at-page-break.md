# An RTF paragraph lost its number before deleted text and a page break

- **Found by:** an independent model that checked the corrections of the readers.
- **Symptom:** A numbered paragraph `{\deleted secret}\page Rent` was read without its number, with a report. Struck text and `\column` had the same effect.
- **Cause:** LibreOffice splits the paragraph at the break. Its output equals that for a deleted paragraph before a page break, whose number must be omitted.
- **Fix:** The name of the label's bookmark records that its paragraph has a break and ends with a `\par` that is not deleted. The label is then read if the part after the break has visible text.
- **Failed:** The first version read the number of a deleted paragraph in 48 of 1,468 generated files, because LibreOffice anchors a following frame in the empty part after the break.
  Only the first line of that part counts now.
- **Measured:** None of 550 public word-processor files changed, of which 44 are RTF. Of 1,660 generated RTF files, 41 regained their number, and nothing else changed.
- **Limits:** 12 of those files still lose the number, with a report. Their paragraph has two breaks in sequence, or ends with a deleted mark or `\sect`.
- **Tests:** The last three of `test_rtf_labels.py`. The last shows the limits and is expected to fail.
