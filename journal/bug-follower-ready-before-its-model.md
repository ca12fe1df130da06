# Round 1 opened before a following trainer had loaded its model

**Found by** an independent model that checked the fixes to the member agent and the trainer.

**How it showed.** With `--follow` and a slow load of the base model, round 1 of the second run opened during the load. The first run had waited.

**Cause.** A new step delivers the previous run's result before the trainer joins the next. `GET /v1/adapter` shared the code of `GET /v1/result` that
counts the request as one for a task, so the agent reported `ready` for the new run.

**Fix.** `GET /v1/adapter` makes the trainer idle, and its next request for the run makes it preparing again.

**Failed attempt.** Rejected before it was built: leaving the trainer preparing. One that exits after the delivery would then delay round 1 and each
result for as long as a separately started agent runs.

**Cost.** Round 1 does not wait for a member that is still downloading a result that it missed.

**Test.** `TestRequestForAnEarlierAdapterDoesNotMakeTheTrainerReady`.
