# An outage of most coordinators counted as training time

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** After an outage of 45 s, a run of 40 s finished after 5 rounds, without annealing.

**Cause.** Idle time followed the replicated absence of members, which nothing can record without a quorum.

**Fix.** An interval of more than 5 s between two ticks, or from the last tick to the close, is idle. The same run now has 37 rounds.

**Test.** `TestAnOutageOfMostCoordinatorsIsNotTrainingTime`. Its first version also passed without the fix, because the clock of round 1 had not
started.
Its second version allowed none of the outage to count, and failed once by 0.3 ms: a tick that is proposed in the first second of an outage is
committed after it. It now allows the 5 s of the rule.
