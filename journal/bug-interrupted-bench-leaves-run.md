# An interrupted `bench --cluster` left its run and members active

**Found by** an independent model that tested the operator's commands.

**How it showed.** After Ctrl-C, the run went on waiting for the simulated members. After a complete benchmark, a restore added them as `invited`.

**Cause.** Only the final checks released the cluster, and their revocations were not recorded.

**Fix.** Closing the session releases it, and records the revocations.

**Test.** `TestInterruptedBenchEndsItsRunAndMembers`.
