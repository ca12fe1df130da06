# A wrong encoding was silent

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Pages that declare ISO-8859-2 or Big5, and UTF-8 with one stray byte, yielded other letters.
- **Cause:** The detector chose from a fixed list at any confidence.
- **Fix:** Bytes that are mostly valid UTF-8 are UTF-8, and otherwise a declaration is obeyed. A file is reported if an encoding
  outside the list fits better, and refused if it fits much better.
- **Cost:** None of CUAD's 510 contracts in Windows-1252, nor of 510 excerpts of 40 to 1,000 characters, was misread or reported.
  A file of a few words in another code page can still be misread silently.
- **Test:** `test_text_files.py`
