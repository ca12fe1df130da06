# After a restore, every trainer exited and blamed an old agent

**Found by** an independent model that tested the operator's commands.

**How it showed.** At `run continue`, trainers with `--follow` exited with "is of an older release".

**Cause.** The agent passed on the cluster's 404 for the restored run, which the client took for an unknown route.

**Fix.** The agent answers 409 whenever the cluster lacks the result, and a 404 with a refusal is that refusal. A follower logs that the run has no
result, and joins the next.

**Test.** `TestRestoreCannotRollVersionsBack`, `test_only_a_missing_route_is_reported_as_an_older_release`.
