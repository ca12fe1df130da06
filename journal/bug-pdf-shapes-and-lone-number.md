# PDF text on a shape, a bullet on a letter and a lone number were left out

- **Found by** independent models that tested the PDF reader.
- **Shown:** white text on ◆, a bullet at the center of a watermark's letter, and a number that a redaction left alone in its line.
- **Cause:** only three characters counted as shapes, a shape of any size counted as a cover, and the line's box was centered like a page number's.
- **Fix:** seven more shapes count, if they have 0.3 of the other glyph's height. A number in a much wider box is no page number. No public files were compared.
- **Test:** `test_white_text_on_a_large_character_is_read`, `test_bullet_at_the_center_of_a_watermark_letter_is_read`, `test_number_that_remains_alone_in_a_redacted_line_is_read`.
