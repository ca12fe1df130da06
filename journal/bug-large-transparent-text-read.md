# Large invisible text behind other text was read

- **Found by:** the developer of the [watermark fix](bug-html-fixed-watermark-repeated.md), on generated pages. It is older than that fix.
- **Symptom:** A transparent, illegible or covered word of 120 pixels behind the body text of a web page is read, in 7 of 14 pages with such a watermark, mostly dark ones. At 16 pixels, none of 14 was read.
- **Cause:** `pdf_visibility.py` rendered overlapping glyphs separately only if their centers were within 10 points. The pixels of the body text then counted for the large glyph.
- **Fix:** Each glyph's size is its search radius.
- **Failed:** The first version raised an error for a page without a tested glyph, in 12 public files. An existing test also showed it.
- **Measured:** Of 1,934 public PDFs, 550 word-processor files and 330 web pages, one changed: a logo of overlapping letters loses 18 of them instead of 15, with a report.
  The public PDFs took 161 CPU seconds instead of 135, in one run each under unequal load.
- **Cost:** A generated page with 2,300 invisible words, a tenth of them large, needed 206 MiB instead of 113. One with 5,000 overlapping labels needed 356 instead of 143, and fewer labels were read.
- **Regression:** An independent model that checked this fix found that separate rendering ignores a large glyph that is a cover or a background.
  Translucent text under white `█` became readable, and white text on a translucent `■` or `●` was lost. With opaque colors, both errors are older.
  A text object of these three characters now counts as a shape if it overlaps other text, [except a check box](bug-pdf-check-box-mark-omitted.md).
- **Limits:** White text on any other character is omitted. An outlined white heading of 96 pixels or more, in a translucent element, lost one of two overlapping italic `f`.
- **Tests:** `test_large_transparent_text_behind_other_text_is_skipped`, `test_text_under_block_characters_is_skipped` and `test_white_text_on_a_large_character_is_read`, whose last case is expected to fail.
