# Tests that repeated a failed measurement, or had lost their limits

**Found by** a review of the tests' history. Each change had made a test pass on a busy machine.

| Test | Was | Is |
| --- | --- | --- |
| Replication bytes | Measured up to five times | Once; each submit that was made may send its blob once |
| Aggregators' shares | The round was repeated after a late shard | One round, with `SPARSEMERGE_MERGE_TIMEOUT` in the test binary |
| Final residual check | In lockstep mode, which hid [a bug](bug-no-task-after-empty-rounds.md) | In the trainer's own mode, also after ten empty rounds |
| Fault schedules and 50 restarts | 10 and 5 members, and 30% of the faults on five replicas | 20 members, and 50% |
| A stopped agent | No limit on the start of round 2 | 4 s again, without the waits for a processor |
| Catch-up on real processes | 2.34 dense sizes | Also 1.25 at the earlier share of a delta, 0.45 of a round, counted in bytes |
| Rolling upgrade | Compared no loss | Trainers and agents of 0.4.0 reach the loss of a run without an upgrade |
| The middle probe round | No test | `TestRecoveredTermCoversFencesOfInterruptedRecoveries` |

**Failed attempts.** A link of twice `slowest_link_mbit` did not halve the delta's share: the other members' early uploads closed the rounds, the share was about 0.65,
and the download exceeded 1.25 dense sizes. At a share of exactly 0.5 it was 1.243 to 1.247 in five runs, against 1.13 on the simulated link.
A long liveness timeout kept a removed aggregator in the status, so only the sessions' timeouts are replaced.
