# A rendered Word file lost the visible words beside illegible text

- **Found by:** the author of the [same fix for strikes](bug-word-strike-removes-visible-words.md), as a known limit.
- **Symptom:** With a floating shape in the file, a blacked-out or tiny "30" before "45 days" also removed the "45".
- **Cause:** The rendering has the illegible runs, and the markup's text lacks them, so they became the counterparts of visible words.
- **Fix:** Each such run is found in the rendering by its text and 16 characters on each side, and is removed before the match. It stays if that passage also occurs elsewhere, because it could then be covered text.
- **Result:** 48 random files in four formats had a vocabulary of 19 words and a shape over every fourth paragraph. Of 5,355 visible words, 28 are lost instead of 333, and 3 extra words are read instead of 27.
  In both counts, 20 words are really covered by the shape of the paragraph above. The other differences were not traced. None of 889 public files changes.
- **Still open:** A passage that recurs, or that differs in the rendering because of a recomputed field or a page header, is matched as before.
- **Tests:** `test_words_beside_a_black_highlight_are_read` and `test_words_beside_tiny_text_are_read`. `test_word_between_a_black_highlight_and_an_outdated_field_is_read` is expected to fail.
