# Separate machines

**Question.** Do 400 x 400M and 4,000 x 40M publish a version every 10 s on 30 machines of 1 Gbit/s in three regions?
One machine cannot answer it: the servers need about 350 CPU seconds a round, and on 32 cores both workloads starved.

**Smallest cluster.** Three regions 80 ms apart, each with one coordinator of 8 cores and nine stores of 4, and four load generators of 8 cores 100 ms from all of them.
