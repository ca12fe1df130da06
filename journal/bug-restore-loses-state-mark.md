# A running agent did not repeat its mark after a restore of the cluster

**Finder.** An independent model that checked a record of the cluster under faults.

**Symptom.** The cluster was restored, and then a member's directory, before that member's next delta. Its lost exclusion went unnoticed, and it got tasks.

**Cause.** The agent kept the cluster's last answer to its mark forever, although later views showed an older mark.

**Fix.** A view that was requested after that answer supersedes it, because views are linearizable.

**Test.** `TestRunningAgentRepeatsAMarkThatTheClusterHasLost`.
