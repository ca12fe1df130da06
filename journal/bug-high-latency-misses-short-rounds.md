# A member with a high latency misses very short rounds (a stated limit)

**Finder.** An independent model that checked the cluster's fixes. A second one examined the cause.

**Cause.** Inclusion covers members that finish within 110% of the planned round, which allows 1 s for latency. At round trips of 600 to 700 ms, the two sequential
requests of each version took 1.4 to 1.7 s. The agent then pauses its downloads and warns.

| 1M parameters, `slowest_link_mbit=5` | Most consecutive missed rounds |
| --- | --- |
| `training_seconds=0`, three runs | 33, 39, 62 |
| The same with the agent's advice, `slowest_link_mbit=0.58` | 2 |
| `training_seconds=2`; `training_seconds=4` | 4; 3 |

No fix was attempted, and no test shows it.

**Lead.** Catch-up took 43 s for about 6 s of transfer. By a rough model, 40M parameters would take 15 to 20 minutes at 600 ms, above the guaranteed 15.
