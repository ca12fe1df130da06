# Struck, cropped and covered PDF text was read

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Text was read under strikes on rotated pages, thick, joined or drawn by pen, beyond the crop box, and under a large
  pasted image.
- **Cause:** Strikes were found by the unrotated box of a whole path, a line was kept if any of it was on the page, and all text
  before a large image counted as OCR.
- **Fix:** Each part of a path, image and annotation stroke is tested in the text's direction. Each glyph must be on the page.
  Drawn text is OCR only if the image covers 95% of it and has 1.3 times as much ink on its lines as between them.
- **Failed:** Testing every part of a path took the crossbar of an outlined "e" for a strike, so short curved parts are skipped.
- **Cost:** With 30 agreements under their own blurred scan, each kept at least 99% of its text. Under another agreement's scan,
  24 kept nothing and 6 kept 30% to 70%, where the lines coincide. That stays open.
- **Test:** `test_pdf_omissions.py`
