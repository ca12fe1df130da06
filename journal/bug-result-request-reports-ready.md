# A request for an earlier result made the trainer ready for the next run

**Found by** an independent model that read the fix for [`/v1/adapter`](bug-follower-ready-before-its-model.md).

**How it showed.** After `GET /v1/result` for a replaced run, the agent reported a trainer for 10 s, which starts the clock of the next run's round 1.

**Cause.** The request counted as one for a task.

**Fix.** Both routes make the trainer idle.

**Test.** `TestRequestForAnEarlierAdapterDoesNotMakeTheTrainerReady`.
