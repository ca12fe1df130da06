# After any restart of the coordinators, the result waited for stopped members until the deadline

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** A trainer stopped, the coordinators restarted, and `export` after a later `run stop` took `deadline_seconds` instead of 15 s.

**Cause.** A member of which no replica had a poll counted as silent since the end of the run, however long before that they had restarted.

**Fix.** It has also been silent for the shortest uptime of the replicas, which the peer state now has. Soon after a restart, or while a replica is down, the wait remains.

**Test.** `TestMemberWithoutAPollIsAwaitedOnlyAfterARecentRestart`.
