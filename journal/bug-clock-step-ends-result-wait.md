# A clock step ended the wait for a result

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** The members' network was down after the last round, the coordinators restarted, and their clocks stepped forward by an hour. The result was version 6 of 7.

**Cause.** The time since the run's end was computed from an audit timestamp.

**Fix.** Each replica counts monotonic time since it applied the run's end.

**Cost.** If the votes are undecided, the agents are down and the waiting coordinator has just restarted, a result waits up to `deadline_seconds`, even long after the run's end.

**Test.** `TestFinishAgeIsALowerBound`, rewritten because it tested the removed computation.
An independent tester found that it had lost the cases in which the end of the run is unknown. `TestFinishAgeStartsAgainWithEachSnapshot` covers them.
