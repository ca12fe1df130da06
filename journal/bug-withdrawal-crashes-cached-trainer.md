# On Python 3.12, a withdrawal crashed the trainer

- **Found by** an independent model that tested the trainer, before the release.
- **Symptom:** deleting one contract ended `sparsemerge-train` with "'weight' is not an nn.Parameter". Python 3.11, which CI uses, did not show it.
- **Cause:** the trainer left it to the garbage collector to close the rounds' generator, which removes the map from the model. Once the model stayed loaded across a withdrawal,
  its hooks led to a stored exception, and from 3.12 on that traceback leads to the generator.
- **Fix:** a withdrawal closes the generator.
- **Test:** `test_withdrawal_closes_rounds_that_are_still_referenced`.
