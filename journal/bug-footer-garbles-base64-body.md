# A footer's one-word heading was decoded as base64

- **Found by** an independent model that checked the fixes of the readers.
- **Shown:** "CONFIDENTIAL" garbled the body.
- **Cause:** [the rule for continued bodies](bug-base64-body-loses-rest.md) accepted any multiple of four letters.
- **Fix:** a single word or number ends the body.
- **Test:** `test_irregular_part_has_its_text`.
