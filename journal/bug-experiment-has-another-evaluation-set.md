# An experiment had another evaluation set

- **Found by** an independent model that tested the trainer.
- **Shown:** half of production's held-out contracts were in an experiment's training set.
- **Cause:** each corpus chose a set at its first scan.
- **Fix:** `evaluation-set.json` has the member's set, which is production's at the upgrade. A run neither trains on nor evaluates a contract of that set which it has trained on before.
- **Test:** `test_each_corpus_of_a_member_has_the_same_set`.
