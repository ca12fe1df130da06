# `sparsemerge.train` returned an undecided result as a success

**Found by** an independent model that tested the trainers.

**How it showed.** One of two members had no `eval_dataset`. Both calls returned, with the untrained start and with the unverified last version.

**Cause.** `train` owns its `Member`, and never read `result_version`.

**Fix.** It returns the version, or raises `UndecidedResultError`. The guide's loop checks `result_version`.

**Test.** `test_model_init_trains_and_logs_the_rate_in_use`.
