# A follower exited if a run began during `sparsemerge-adapt`

**Found by** an independent model that tested `sparsemerge-train` and the Python API.

**How it showed.** It exited with "another trainer is using member".

**Cause.** The adaptation holds `corpus.lock`, for which the trainer waited one second.

**Fix.** A trainer, which holds `trainer.lock`, waits without a timeout and logs that.

**Test.** `test_private_run_that_is_replaced_during_the_scan_is_refused_at_every_start` holds the lock.
