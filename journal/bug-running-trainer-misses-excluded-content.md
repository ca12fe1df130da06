# A running trainer missed text that came under an exclusion

- **Found by** an independent model that tested the data connectors.
- **Shown:** a contract that was saved over an excluded file, or attached to a new excluded email, stayed in training.
- **Cause:** a check looked only at covered paths in directories with a new change time.
- **Fix:** it takes the status of every covered file, table and container. A failed reading is retried at doubling intervals.
- **Test:** `test_running_trainer_withdraws_text_that_comes_under_an_exclusion`.
