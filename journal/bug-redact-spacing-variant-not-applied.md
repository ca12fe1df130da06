# A respaced term was never applied to the corpus

- **Found by** an independent model that tested the member's programs.
- **Shown:** "J.Crew" left "J. Crew", and adding that spelling changed nothing.
- **Cause:** a short term allowed only its own spaces, and the revision omitted their number.
- **Fix:** a term may be split at its punctuation and capitals, and the revision has all that matching depends on.
- **Test:** `test_revision_follows_the_spacing_of_a_short_term`.
