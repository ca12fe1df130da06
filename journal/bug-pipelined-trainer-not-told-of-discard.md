# A pipelined trainer carried training across a discard

**Found by** two independent models that tested the member's agent. After a discard between a delta and the next task, the trainer submitted what it had trained since that delta.

**Cause.** Only a discard that dropped an open task gave the trainer 409.

**Fix.** A task that follows one from before the discard is dropped as it is issued, so its delta gets 409. The first attempt refused the request for the task; an independent trainer, written from the manual, repeated that request forever. The fix costs such a trainer one round for each discard.

**Tests.** `TestTrainingAfterADeltaIsNotCarriedAcrossADiscard`.
