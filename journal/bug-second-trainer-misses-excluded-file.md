# A trainer missed an excluded file that another one had read

- **Found by** an independent model that tested the data connectors.
- **Shown:** an experiment still trained on a newly excluded text ten rounds after production had stored it.
- **Cause:** the monitor noticed a text only as an unread file, and that state is shared among runs.
- **Fix:** each check compares the revision of the stored texts with the one that its corpus has applied.
- **Test:** `test_trainer_applies_a_text_that_another_process_has_stored`, and `test_no_order_of_two_trainers_and_read_errors_keeps_an_excluded_text`.
