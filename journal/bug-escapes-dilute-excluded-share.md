# Escapes raised the share that counts as a copy

- **Found by** an independent model that tested the readers' second fixes.
- **Shown:** 9 of 10 contracts with 30% of an excluded text with escaped line breaks were trained on.
- **Cause:** its sample had both spellings.
- **Fix:** an excluded text has only the decoded one. One that 0.6.0 stored keeps its raw sample.
- **Test:** `test_share_of_an_excluded_text_does_not_depend_on_its_escapes`.
