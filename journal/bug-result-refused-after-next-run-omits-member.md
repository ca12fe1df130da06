# A member that the next run omitted could not get its result

**Found by** an independent model that tested the agent.

**How it showed.** `GET /v1/result` answered that the cluster has no run, and `sparsemerge-train` waited for one.

**Cause.** The agent took a view without a run for a restored cluster.

**Fix.** It trusts the cluster's answer for the requested run. A starting trainer delivers that result before it waits for a run.

**Test.** `TestMemberGetsItsResultAfterTheNextRunHasOmittedIt`, `test_restart_delivers_the_result_if_the_next_run_omits_the_member`.
