# The Markdown parser dropped files at a placeholder, and read marked text

- **Found by:** an independent model that reviewed the fixes to the document readers, before their release.
- **Symptom:** `<Strike Price>`, EDGAR's `<S> <C>` or the word hidden in a link's title removed the rest of a file. A strike in a
  block of HTML, a comment across an empty line and a `[//]: #` line after a paragraph were read, although 0.4.0 left them out.
- **Cause:** Every tag with a hiding name counted as an element, and attributes were not parsed. CommonMark takes the other three
  for text.
- **Fix:** A placeholder or empty element is text if the file has no end tag of its name. Only the attributes `hidden`, `style`
  and `class` hide. Such marked text is left out wherever it begins outside code.
- **Cost:** A viewer displays that marked text with its markers. It is reported as hidden. Text between two backticks is code, and
  is read even if they were meant as quotation marks.
- **Test:** `test_text_files.py`
