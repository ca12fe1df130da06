# Struck drop-down fields and placeholders of an OpenDocument text were read

- **Found by:** an independent model that tested the changes to strikes.
- **Symptom:** A struck "Acme Holdings" in such a field was part of the text.
- **Cause:** LibreOffice's export to `.docx` drops the character formatting of these fields. Only hidden ones were removed before it.
- **Fix:** Fields whose style has a line-through are removed too.
- **Result:** None of 550 public word-processor files changes.
- **Test:** `test_open_document_field_is_skipped_only_if_it_is_struck` in `test_word_strikes.py`
