# A waiting trainer raised a lowered budget again

- **Found by** an independent model that tested the trainer.
- **Symptom:** a trainer with `--follow --epsilon 8` waited for a run while an experiment's trainer stored `--epsilon 2`. The next run stored 8 again, and spent it.
- **Cause:** the trainer stated its flag at the start of each run and after each withdrawal. That became harmful when [an idle trainer released the ledger's lock](bug-idle-follower-holds-privacy-lock.md), before the release.
- **Fix:** `sparsemerge-train` states the budget only at its start, and a `PrivateTraining` object only once per directory.
- **Tests:** `test_waiting_trainer_does_not_raise_a_budget_that_was_lowered_since`, `test_private_training_states_its_budget_only_once`.
