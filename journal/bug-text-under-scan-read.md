# Other words under a scan counted as its OCR layer

- **Found by:** the model that fixed the PDF reader.
- **Symptom:** A scan was pasted over a whole page of text with the same line spacing, and the covered text was read.
- **Cause:** Only the positions of the lines were compared with the image.
- **Fix:** A line is left out and reported if the scan has no space before over a third of its words.
- **Failed:** Requiring the middle of each space to be blank lost half of a real OCR layer, which places only the start of a word exactly. Without a
  common offset for the page, three more real pages lost most of their text. A limit of half of the spaces missed text in a fixed-width font.
- **Cost:** The rule applies only to drawn text, and the public PDF files have almost none under a scan. It was therefore tried on 25 pages with invisible OCR layers from three
  files: one page would lose 4%, and one that the check of lines already rejects. On 26 agreements, an image that is displaced by 40 pixels removes 95% of the text, and one displaced by 2 none.
  An independent check put the text of 78 real pages under their image. 77 kept it. One, with a real OCR layer, lost 21% of its words, with a report.
- **Still open:** A word that is replaced by one of the same width, a line of under five words, and a line whose spaces coincide by chance, as 9 of 60 in a fixed-width font did. Only OCR
  could tell, and it could not distinguish a changed word from the errors of an OCR layer.
- **Test:** `test_pdf_omissions.py`
