# Markdown kept hidden text and lost displayed text

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Nested and upper-case tags and long comments were read, and `<!--` in code removed the rest of a file.
- **Cause:** One regular expression stood for the grammar.
- **Fix:** markdown-it-py finds the constructs, and they are cut from the source. A strike that CommonMark does not close after
  punctuation still counts.
- **Cost:** A new direct dependency. A hiding tag without an end tag removes the rest of the file, which is reported.
- **Test:** `test_text_files.py`
