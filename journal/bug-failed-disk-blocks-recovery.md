# A coordinator with a failed disk kept four healthy ones from recovering

**Found by** an independent model that tested the replication on real processes.

**Symptom.** The former leader alone held an uncommitted entry, and could not write. Four rebooted peers waited for that entry until its process was killed.

**Cause.** Its position was the recovery's target, but it never campaigns while its writes fail.

**Fix.** A report says whether the disk has failed for 5 s. When the probing is repeated for lack of a leader and the other answers are a recovery quorum by themselves, only that replica's committed position counts. That assumes no more than its death would. Ignoring it completely was rejected: with two undetectably old disks, it would discard entries that are known to be committed.

**Cost.** That could [discard a committed entry](bug-failed-disk-entry-discarded.md), so the peers now copy the readable part of its log.

**Tests.** All 60 schedules with a failed disk stall without the fix. `TestRecoveryWaitsForCommittedEntriesOfFailedDisk` guards the limit.
