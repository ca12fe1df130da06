# --redact missed strokes and a final s

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** "Orsted" left "Ørsted", and "Holdings" left "Holding".
- **Cause:** Unicode does not decompose a stroke, and only the text could add an s.
- **Fix:** the base letter comes from the character's name, and a term also matches without its s.
- **Test:** `test_each_spelling_of_a_term_matches_the_others`.
