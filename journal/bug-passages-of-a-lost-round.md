# Passages of a round that a crash lost counted as used

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** By reading: they came again only in the next epoch.

**Cause.** The position advances with each passage, long before the agent accepts the round.

**Fix.** A checkpoint holds the position before and after the last round, and the agent's sequence at its end. A start rewinds to the end of the last
accepted round.

**Test.** `test_restart_continues_after_the_last_accepted_round`.
