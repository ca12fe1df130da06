# An upgrade forgot excluded text with JSON escapes

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** the copy of an excluded and since deleted conversation was trained on after the upgrade.
- **Cause:** the new fingerprints decoded the escapes, and the stored ones could not be computed again.
- **Fix:** a contract with backslashes has the fingerprints of both spellings.
- **Test:** `test_fingerprints_of_escaped_text_include_those_that_earlier_releases_stored`.
