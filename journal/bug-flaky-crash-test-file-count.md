# The agent's crash test counted a version's log as leaked files

**Found by** a run of the test suite with the race detector at a load average of 127.

**How it showed.** `TestAgentKilledAtEveryDurableStepConservesMass` found seven files instead of at most five: three were the deltas from checkpoint 8 to the held version 11.

**Cause.** The test's. The restarted agent saved its outbox before the trainer asked for a task. Until that request, an agent stores new versions as a bounded log,
and three were published during the test's slow check of conservation.

**Fix.** The count leaves out the deltas between the newest checkpoint and the held version. Any other delta still counts, and the limit is unchanged.

**Second reading.** An independent model confirmed that the old test was wrong, because the state refers to those deltas, and that the new one is as strict: both fail if the agent keeps old versions or skips the cleanup at its start, and both fail in only some runs if it keeps old deltas.
