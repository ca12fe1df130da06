# A recovery discarded a committed entry that only a failed disk still held

**Found by** an independent model that read the replication's changes, and then shown in the simulation.

**Symptom.** Of five running voters, two had undetectably old disks. The third holder of an acknowledged command had a full disk, and had not stored
the commit index. The four others recovered without the command. 0.4.0 waited.

**Cause.** The [fix for failed disks](bug-failed-disk-blocks-recovery.md) treated that voter as dead beyond its commit index, although its log was readable.

**Fix.** Without a leader, such a voter sends its log to its peers once a second. A peer appends the entries that extend its own log, after it has fetched their blobs.
It replaces nothing and acknowledges nothing, and it [commits all but the last change of the voters](bug-copied-log-elected-by-replaced-voter.md). The recovery now gives up only entries whose blobs the voter cannot read, which a dead voter could not supply either.

**Failed attempts.** Trusting only confirmed logs is safe, but brings back the wait for a failed disk. The first version took a write that had failed for 10 s for a hung disk, and still lost the entry.

**Cost.** One more kind of peer message, which 0.4.0 ignores. If no peer's log is a prefix of the offered one, the recovery waits until the disk works or its process is stopped.

**Tests.** `TestRecoveryKeepsEntryThatFailedDiskDoesNotKnowAsCommitted` loses the command without the fix. `TestRecoveryDoesNotWaitForEntryThatFailedDiskCannotSupply` guards the limit.
