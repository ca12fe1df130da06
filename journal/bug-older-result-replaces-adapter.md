# An older run's result replaced the member's adapter

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** A member trained in run 1 and only fetched the result of run 2. Without `joined-run.json`, as after an upgrade or the member guide's
step for a service, a start in run 3 moved that result to `adapters` and made run 1's `adapter` again.

**Cause.** Without that file, the trainer took the expected result's run from `training.json`, which only a round of training writes.

**Fix.** It takes the newer of `training.json` and `adapter/training.json`, by modification time. Release 0.4.0 stored no other order.

**Test.** `test_start_without_the_joined_run_keeps_a_result_newer_than_the_last_training`.
