# Each continued run trained on the same first rows

**Found by** an independent model that tested the member's programs.

**How it showed.** With `sparsemerge.train` and 4,000 rows, all 328 rows of the second run were those of the first.

**Cause.** A new run began with a new record at epoch 0, whose order depends only on the Trainer's seed.

**Fix.** The position continues, and passes count from the position at the run's start. `training.json` gains two fields for that.

**Test.** `test_next_run_continues_the_order_and_counts_its_own_epochs`.
