# `member check` reported a ledger with another float notation as damaged

**Found by** an independent model that tested the check's verification of the checksum.

**How it showed.** With `1E-7` in place of `1e-07`, the check advised a restore of the privacy ledger, and the trainer trained with it. No release writes that notation.

**Cause.** The trainer hashes the parsed values, and the check hashed the text of each number.

**Fix.** The check formats a float as Python's `repr` does. Both gave the same text for 3.4 million random and boundary values.

**Test.** `test_check_accepts_each_notation_of_a_float_that_the_trainer_accepts`.
