# `--epsilon` was ignored if the start skipped the restrictions

- **Found by** an independent model that tested the trainer, before the release.
- **Symptom:** `--epsilon 1` spent the run's epsilon of 8, if `member join` completed during the import of PyTorch, or with `RANK=1` and no `WORLD_SIZE`.
- **Cause:** the budget is stored once, at the start. That was skipped for a directory without a member and for any other rank than 0, on the assumption of a later failure or another process.
- **Fix:** a directory without a member fails at once, and a process without a group is the main one.
- **Tests:** `test_trainer_that_precedes_the_join_exits_before_it_imports_pytorch`, `test_epsilon_is_stored_despite_a_rank_without_a_process_group`.
