# A wrong encoding was silent

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Pages that declare ISO-8859-2 or Big5, and UTF-8 with one stray byte, yielded other letters.
- **Cause:** The detector chose from a fixed list at any confidence.
- **Fix:** Bytes that are mostly valid UTF-8 are UTF-8, and otherwise a declaration is obeyed. A file is reported if an encoding
  outside the list fits better, and refused if it fits much better.
- **Cost:** None of CUAD's 510 contracts in Windows-1252, nor of 510 excerpts of 40 to 1,000 characters, was misread or reported.
- **Short files:** `Fee: 5 zł` in Windows-1250 was still read as Windows-1252 without a report. A file is now reported if another code page
  fits almost as well and gives a word other letters. Of the 188 contracts of CUAD with other than ASCII characters none is reported, and of
  187 excerpts 9 instead of 3; one more excerpt is refused, as before. No text changed.
- **Test:** `test_text_files.py`
