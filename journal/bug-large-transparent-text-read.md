# Large invisible text behind other text can be read (open)

- **Found by:** the developer of the [watermark fix](bug-html-fixed-watermark-repeated.md), on generated pages. It is older than that fix.
- **Symptom:** A transparent, illegible or covered word of 120 pixels behind the body text of a web page is read, in 7 of 14 pages with such a watermark, mostly dark ones. At 16 pixels, none of 14 was read.
- **Probable cause:** `pdf_visibility.py` renders overlapping glyphs separately only if their centers are within `MAXIMUM_OVERLAP_DISTANCE`. The pixels of the body text then count for the large glyph.
- **Decision:** No fix was attempted.
- **Test:** `test_large_transparent_text_behind_other_text_is_skipped` is expected to fail.
