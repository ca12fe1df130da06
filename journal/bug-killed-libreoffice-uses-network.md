# A killed LibreOffice was replaced by one with network access

- **Found by:** an independent model that tested the document readers.
- **Symptom:** After the idle server was killed, the next conversion fetched a document's linked picture.
- **Cause:** The server's supervisor deleted the profile at its exit, and the converting command then started an instance with
  default settings.
- **Fix:** Only the reader deletes the profile, after it has killed the process group. The server and its settings file are
  checked before each conversion. Chromium now also ends with its reader.
- **Cost:** Two shell processes per conversion.
- **Test:** `test_replacement_of_libreoffice_loads_no_linked_content`
