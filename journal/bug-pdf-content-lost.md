# PDF content was lost without a report

- **Found by:** an independent model that tested the document readers.
- **Symptom:** Values of XFA and merged forms and typed text were missing, and placeholders and control codes were trained on.
- **Cause:** Only plain forms were loaded, and nothing looked at typed text, embedded files or fonts without Unicode values.
- **Fix:** Fields are loaded for every file, typed text is read like a field, and the rest is reported. An icon on a blank page is
  no scan, and the Arabic ligature lam-alef keeps its order.
- **Failed:** Without a form environment, PDFium flattens a field but does not draw it, so it counted as hidden.
- **Cost:** Mathematical fonts cause reports: 14 of 466 PDF files.
- **Test:** `test_pdf_omissions.py`
