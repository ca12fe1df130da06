# An upgraded experiment trained on its evaluation set

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** an experiment of 0.6.0 with its own `--data` lost its set, and cast no vote.
- **Cause:** the member's set replaced its own.
- **Fix:** the member's set is added to its own.
- **Test:** `test_experiment_keeps_its_own_set_and_does_not_train_on_that_of_the_member`.
