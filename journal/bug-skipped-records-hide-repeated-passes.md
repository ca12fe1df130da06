# Skipped records hid repeated passes

**Found by** an independent model that tested the trainers.

**How it showed.** With 360 of 400 prompts too long, ten passes counted as 1.06, and kept their full weight.

**Cause.** The position counted usable records, and the length of a pass all records.

**Fix.** Both count all records.

**Test.** `test_skipped_records_count_towards_a_pass`.
