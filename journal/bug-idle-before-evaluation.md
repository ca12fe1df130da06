# A member was idle before its last loss had arrived

**Found by** an independent model that checked the [fix for result requests](bug-result-request-reports-ready.md).

**How it showed.** A real agent had the readiness `idle` while it still retried its report of the last loss. The result does not wait for an idle member. No wrong result was reproduced.

**Cause.** The agent answers `POST /v1/evaluation` after at most 2 s, and the trainer's next request, for the result, made it idle at once.

**Fix.** In a finished run the agent reports `preparing` while it sends a loss. That took at most 2 minutes, until [that limit was removed](bug-outage-drops-last-loss.md).

**Test.** `TestMemberIsNotIdleBeforeItsLastEvaluationIsDelivered`.
