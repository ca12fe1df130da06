# An experiment removed a contract from production's evaluation set

- **Found by** an independent model that tested the corpus's fixes.
- **Shown:** after a scan of one held-out file for an experiment, production trained on it.
- **Cause:** every run wrote its set to `evaluation-set.json`, also after it had released contracts in order to have any to train on.
- **Fix:** an experiment stores only a first set.
- **Test:** `test_experiment_on_a_part_of_the_data_does_not_change_the_set_of_the_member`.
