# A restart with another batch size skipped or repeated rows

**Found by** an independent model that tested the trainers.

**How it showed.** From 8 to 16, `sparsemerge.train` skipped 160 of 400 rows.

**Cause.** The stored position counted batches of an unrecorded size.

**Fix.** `training.json` has the rows per batch of all processes (format 2), and the position is converted.

**Test.** `test_restart_with_another_batch_size_continues_at_the_same_row`.
