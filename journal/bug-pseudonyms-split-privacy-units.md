# Pseudonyms made drafts separate privacy units

- **Found by** an independent model that tested the member's programs.
- **Shown:** ten drafts with 60 prices, which differed in one word, were ten units.
- **Cause:** each draft gets other pseudonyms, and the sketch was of that text.
- **Fix:** sketches mask a contract's pseudonyms, which the corpus stores for that purpose.
- **Test:** `test_drafts_with_different_pseudonyms_are_one_privacy_unit`.
