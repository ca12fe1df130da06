# Deleted and hidden text survived the conversion to .docx

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Deleted fields, moves and frames, hidden text in shapes and Word 2003 XML, and conditional sections were read.
- **Cause:** LibreOffice loses these marks in its import or export.
- **Fix:** They are removed before the conversion, in each format's own markup. A `.doc` file passes through OpenDocument, and its
  deleted characters are erased first, because LibreOffice reads a field's whole result. A field directly between two deletions is
  left out and reported: LibreOffice saves a deleted field without any mark. A rendering with markers evaluates conditions. RTF
  shading patterns become fills, and a shape keeps a fill that has the color of some text.
- **Displayed fields:** That rule also dropped a displayed field between two deletions. It now applies only to files with LibreOffice's
  signature. For those no fix exists: with the field deleted and displayed, the two files' text streams are identical, and their table
  streams differ in four bytes that look like counts of words and characters. That case has a test that is expected to fail.
- **Failed:** Converting `.odt` to `.odt` does not evaluate conditions. Turning `w:vanish` into `w:strike` in Word 2003 XML lost
  that too.
- **Cost:** A second conversion for each `.doc` file, and the dependency olefile. Only generated files test the rules; none was
  saved by Word.
- **Test:** `test_deleted_text.py`
