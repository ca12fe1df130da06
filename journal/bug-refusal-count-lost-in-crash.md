# A crash could lose the count of refused updates

**Found by** the design of the audit log, which left it as a limit.

**How it showed.** The response to a member's ninth refused update in a round preceded the commit of its count by up to a second.

**Cause.** Counts were replicated once per second, so that a flood of refusals cannot flood the log.

**Fix.** The response waits for the commit. Waiting responses share one entry, at most ten per second and replica.

**What stays.** Beyond eight, the audit log has a count per member and code instead of a record each, or one member could fill the disks. A commit with an unknown outcome can count twice.
Retryable refusals and those of unknown keys do not wait, because they must be answered without a quorum.

**Cost.** About 0.1 s for each such response.

**Test.** `TestEveryRefusalIsCommittedBeforeItsResponse`. It used to demand a record for each refusal, and now demands the committed count.

**Second reader.** An independent model found that the expected failure for the missing records kept every earlier check, and added that of eight records.
