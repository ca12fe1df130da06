# A strike that only the rendering shows was read if its text was also struck elsewhere

- **Found by:** an independent model that tested [the change that caused it](bug-word-strike-removes-visible-words.md).
- **Symptom:** A header row "secret" that a table style strikes was read if "secretary" was struck in a paragraph.
- **Cause:** A struck run of the rendering counted as already omitted if it was a substring of all omitted text, at any position and any number of times.
- **Fix:** The run remains hidden if the rendering strikes its text more often than the markup does, the markup's text has it more often than the rendering
  displays it, and the 16 characters on each side of it are not adjacent in the markup's text.
- **Result:** None of 550 public word-processor files changes, nor do the random redlines.
- **Test:** `test_strike_that_only_the_rendering_shows_is_skipped_if_its_text_is_also_struck_elsewhere` in `test_word_strikes.py`
- **Rejected:** Comparing only the numbers of struck occurrences. Page headers and repeated header rows are rendered many times, and their strikes would again become the counterparts of visible words.
- **Limit:** The run is still read if a page header or footer also displays its text, or if its context recurs without it. No further fix was attempted,
  because each of these conditions protects visible words. Table styles were later [resolved in the markup](bug-table-style-strike-read.md).
