# A stall of 10 s on a disk that all coordinators share caused an election

**Found by** an independent model that reviewed the fix for [leaders with unusable blobs](bug-leader-with-unusable-blobs.md). No release has the bug.

**Symptom.** With one file system frozen for 14 s, the term rose by 3 and reads failed for over 2 s, in 2 of 2 runs. 0.4.0 kept its leader and served every read.
In the simulation, a latency of 12 s caused an election in 51 of 200 seeds. The existing test used 6 s.

**Cause.** An operation of 10 s became a disk error, and a disk error transfers the leadership without a comparison. The followers start to measure their
disks later than the leader, so they were still eligible.

**Fix.** A hung disk moves the leadership only through its latency, which is compared with the successor's. `status` still reports it after 10 s.

**Cost.** None.

**Test.** `TestStallOfSharedDiskBeyondDiskTimeoutCausesNoElection`.
