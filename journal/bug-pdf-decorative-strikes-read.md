# Open: PDF text under a decorative strike is read

- **Found by:** an independent model that tested the changes to strikes. 0.4.0 also reads this text.
- **Test:** `test_text_under_a_strike_of_characters_is_skipped` and `test_text_under_a_decorative_strike_is_skipped` in `test_pdf_strikes.py` are expected to fail.

| Strike | What is read | Cause |
| --- | --- | --- |
| LibreOffice's "With /" or "With X" | The text and the strike's characters | The strike consists of glyphs, and only paths, images and annotations are rules |
| Wavy, at 11 px | All text | The wave is 3.8 points high, above 0.45 of the font size |
| Wavy, on one letter | That letter | The short curve does not count as a rule |
| Dotted | The last letter | The last dot can end before the center of that glyph |
| A CSS background on text that wraps | That phrase | The rule precedes the text, extends beyond it and is clipped, like the rule of a form or another cell |

No fix was attempted. The first case needs a new test for overprinted glyphs. The others need wider limits, and the current ones keep the visible
text of charts and forms, and punctuation beside a strike.
