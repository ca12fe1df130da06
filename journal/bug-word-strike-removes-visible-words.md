# A rendered Word file lost the visible words beside its strikes

- **Found by:** an independent model that tested the change to PDF strikes.
- **Symptom:** With a floating shape anywhere in the file, a struck "30" before "45 days" also removed the "45". Random redlines lost
  134 of 9,185 visible words. It affected `.docx`, `.doc`, `.odt` and `.rtf`. 0.4.0 has a part of it.
- **Cause:** The rendering has the struck runs, and the text from the markup lacks them. A visible word was matched to a struck one,
  by its context alone ("45" and "3045") or in a tie, and was removed as hidden.
- **Fix:** Characters with strike formatting are removed from the rendered text before the match. LibreOffice translates the origin for
  such a rule, and draws shapes in page coordinates, so a drawn line still hides its text. A struck word that the reader of the markup
  did not omit, such as one of a table style's header row, remains hidden.
- **Result:** None of the 9,185 words is lost, and no struck one is read. Of 563 public word-processor files, one changes: it regains a visible word.
- **Test:** `test_word_strikes.py`

## Rejected

- Removing `w:strike` before rendering covers neither styles nor the formats that are rendered from the original file.
- Ignoring all strike formatting in the rendering would read the struck text that only the rendering shows.

## Costs and limits

- A rendered page with hidden text is searched for rules twice.
- If LibreOffice drew strikes in page coordinates, the visible words would be lost again, and the test would fail.
- Illegible runs, such as black text under a black highlight, can still remove a visible word in the same way. The rendering does not
  distinguish them from covered text, which must remain hidden. That was later [mostly fixed](bug-illegible-run-removes-visible-words.md).
