# Local styles of a web page were ignored

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Text was read that seven forms of local style hide, and text with a dotted or large strike in a rendered page.
- **Cause:** `base` and the `style` elements inside removed elements were deleted first, links were matched as strings, and
  strikes were left to the PDF reader.
- **Fix:** Those elements stay, `rel` and URLs are parsed, a name that differs only in letter case selects Chromium, and the
  computed style decides about strikes. The first option of a list and the values of inputs are read, and EDGAR's `<S>` column
  marker strikes nothing.
- **Cost:** None measured.
- **Test:** `test_every_local_style_applies`
