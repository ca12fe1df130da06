# After four empty rounds a trainer with files got no task

**Found by** a review of the journal and the code at the start of the last round, and reproduced by an independent model that tested learning.

**How it showed.** It had no task in rounds 5 to 18.

**Cause.** Each empty round counted as a missed reservation, until the upload was due as the round opened. The agent then took an update from the
residual, and a round with an update gives no task.

**Fix.** An empty round that had the member's update is no miss, and a waiting trainer gets its task before the agent takes an update.
A first version waited only if the task was ready, but the round's view precedes its version. Now a trainer that also waits for the version loses
at most every second task, even if its upload is due as each round opens.

**Test.** `TestEmptyRoundThatHadTheUpdateIsNoMissedReservation`, `TestWaitingTrainerGetsItsTaskBeforeAnUpdateIsTaken`.
