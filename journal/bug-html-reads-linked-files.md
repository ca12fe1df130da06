# Chromium printed the text of excluded files

- **Found by:** an independent model that tested the document readers.
- **Symptom:** The text of linked SVG pictures was part of a page's text.
- **Cause:** The content security policy allowed every `file:` URL.
- **Fix:** Chromium loads only data URLs. The reader embeds style sheets, and embeds images with a raster type, which Chromium
  never decodes as SVG. Words that a linked sheet generates are removed and reported. Blocking all images was rejected, because an
  image can cover text.
- **Cost:** A prefix such as "Section" from a linked sheet is lost. A linked SVG picture covers nothing.
- **Test:** `test_chromium_adds_no_text_of_a_linked_file`
