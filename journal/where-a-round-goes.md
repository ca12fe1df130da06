# Where a round's time goes

**Question.** On 30 machines of 1 Gbit/s in three regions, which phase keeps 400 x 400M and 4,000 x 40M above 10 s, who is last in it, and are the servers computing, sending or waiting meanwhile?
One machine cannot answer it: the servers alone need more than its 32 cores ([earlier runs](separate-machines.md)).

**Smallest cluster.** The goal's 30 servers: three regions 80 ms apart, each with a coordinator of 8 cores and nine stores of 4. Eight generators of 8 cores are 100 ms away with 0.5% loss, because one of four starved before.

**Second question.** With relayed blobs, caches that fill during the commit and one checking generator, do both workloads stay below 10 s on the same machines, and do they survive the loss of a store, the leader and its region without a violation?

**Last question.** Stores of 4 cores are short of CPU time for a third to a half of a round. With the 8 cores that the goal allows, and the release's code, do both workloads stay below 10 s, and without a violation under the same faults?
