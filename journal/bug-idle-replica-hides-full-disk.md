# `cluster wait` passed although an idle coordinator's disk was full

**Found by** an independent model that tested the operator's commands.

**How it showed.** With the run paused and one follower's disk full, `cluster wait` exited with 0 and `status` had no warning. After the leader's stop, no round completed.

**Cause.** A replica reported only the failures of writes that it had needed, and an idle one needs none.

**Fix.** Each replica writes and deletes 8 kB every second, and reports a failure as its disk error. The probe does not affect the leadership, so a cluster whose disks are all full serves a backup as before.

**Limit.** The probe does not sync, and passes while 8 kB are free.

**Test.** `TestIdleReplicaReportsADiskThatRefusesWrites`.
