# 20 s without contact to the members made a damaged version final

**Found by** an independent model that checked the [fix for outages of the cluster](bug-stall-timeout-outlasts-outage.md).

**How it showed.** One member requested the result, and then no member reached the coordinators for 20 s, although those kept their quorum. The result was the damaged version 20,
or version 8 of 15 in a healthy run. 4 of 4 runs, and also on 0.4.0.

**Cause.** A replica forgot a member 2 s after its last view request, so a silent member looked like an idle one, and was awaited for 15 s.

**Fix.** Each replica retains the readiness of each member's last view request with a tag. For the result, a silent member keeps the newest such readiness until its silence has lasted
the wait's timeout. An agent that is stopped reports `idle` first. Requests without a tag do not count, because the search for a replica sends `idle` from an agent that has a loss to deliver.
If no replica has heard from an evaluator, as after a restart, it counts as `preparing` at the end of the run, whose time is in the audit log.

| Option, rejected by reasoning | Why |
| --- | --- |
| Pause the wait while no member at all is in contact | One member on another network ends the pause, and `export` with stopped agents never ends it |
| Await every silent evaluator for the whole timeout | Each `export` long after a crash would take ten minutes |
| Replicate each readiness | It changes the state's format, and adds a command per change of readiness |
| Remove the pause after a lost quorum | After an outage longer than the timeout, only that pause awaits agents of 0.4.0 |

**Cost.** If the votes have not decided, the result waits up to `deadline_seconds` after agents were killed, were stopped during an outage, or were stopped with release 0.4.0 while their trainers ran.
So it does if the coordinators restart within that time of the run's end while the agents are down. Stopping an agent during an outage takes 3 s more. The peer state has one more optional field.

**Not fixed.** An outage that outlasts the timeout looks like members that have left. `TestResultThatIsFirstRequestedLateInAnOutageAwaitsARunningMember` is expected to fail.
A replica that fails loses its polls, so an older `idle` on another replica can count for a member that falls silent at the same time.

**Test.** `TestEvaluationWaitOutlastsTheStallTimeoutOfARunningMember`, `TestResultAwaitsASilentMemberWhoseLastPollWasPreparing`, `TestResultDoesNotAwaitAStoppedAgent`.

**Second reader.** An independent model found the changed `TestEvaluationWaitOutlastsTheStallTimeoutOfARunningMember` stricter than before; it caught 3 of 3 mutations.
