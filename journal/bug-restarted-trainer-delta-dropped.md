# A restarted trainer's delta was confirmed and deleted

**Found by** an independent model that tested the member agent through its socket.

**How it showed.** A dead trainer's request used the sequence of its successor's task. The successor got 200, and its delta was in no residual. A
restored directory likewise confirmed a delta that it had just declared lost.

**Cause.** Every request with a used sequence counted as a repeat.

**Fix.** The state stores the accepted delta's round, step count, scale and CRC-32C, and any other gets 409. The file stays until the next task, so
that a second writer cannot be missed, and one that changes while it is read is refused. A delta is not confirmed once its residual is gone. A closed
`Pipeline` stops repeating its request.

**Rejected.** A token per issue of a task, which existing trainers would not send.

**Cost.** Two more reads of the delta file from the page cache.

**Test.** `TestRestartedTrainerIsConfirmedOnlyTheDeltaThatWasApplied`, `TestDeltaThatARestoredDirectoryLosesIsNotConfirmed`.
