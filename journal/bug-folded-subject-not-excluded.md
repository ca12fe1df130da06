# A subject that was folded with a tab escaped its exclusion

- **Found by** an independent model that tested the reading of contracts.
- **Shown:** `subject=*Project Falcon*` missed a fold, a no-break space or two spaces between the words.
- **Cause:** white space was compared literally.
- **Fix:** `spellings.py` folds white space and typography in patterns, paths and all fields.
- **Test:** `test_pattern_withholds_the_same_records_in_every_format`.
