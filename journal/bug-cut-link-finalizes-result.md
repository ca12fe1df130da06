# A cut link between followers ended the wait for evaluations

**Found by** an independent model that tested the [new result rule](result-votes.md) before its release.

**How it showed.** Four of seven members were evaluating, in contact with one follower. A request on the other made version 8 of 15 final after 15 s.

**Cause.** A replica that did not answer counted as one without contacts.

**Fix.** The leader lists the replicas that it reaches. While one of those does not answer, every awaited member counts as in contact.

**Cost.** If the trainers are down during such a cut, the wait lasts until its timeout.

**Test.** `TestContactsAreIncompleteWithoutTheAnswerOfAReplicaThatTheLeaderReaches`. The cut itself was run only by hand.
