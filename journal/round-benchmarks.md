# Measuring pipelined rounds against 0.3.0

**Problem.** Rounds became five times as frequent, and the recipe changed the updates. Did the servers' cost per update hold?

The generator needed no new calibration: with 100 members and 2M parameters its median delta has 1.02 bits per parameter, as real runs do.

Alternating runs on an idle machine with 32 Zen 3 vCPUs; the commands are in [the manual](../docs/performance.md).

| Lockstep | 4deb158 | be9900b |
| --- | --- | --- |
| Publication (s) | 0.40, 0.34, 0.39 | 0.36, 0.40, 0.41 |
| CPU seconds per update | 0.064, 0.055, 0.056 | 0.064, 0.056, 0.056 |
| Peak memory (MB) | 781, 795, 795 | 789, 780, 762 |
| Acknowledgement, p99 (s) | 1.36, 1.30, 1.39 | 1.49, 1.47, 1.35 |
| CPU ms per update at 4M parameters, 400 members | 12.7, 11.4, 12.7 | 15.3, 13.7, 13.4 |
| The same, 4,000 members | 11.3, 10.8, 11.2 | 13.4, 12.0, 11.0 |

- **Both miss 0.05 CPU seconds on this processor**; 0.2.0 had 0.047 to 0.050 on Zen 5. Pipelined rounds take 0.063 to 0.068. At 4M parameters and 400
  members the new code takes 5 to 20% more. Neither difference was profiled.
- A timeout of 70 s was too short for the reference runs. All three of 4deb158 reported one violation, a failed submission in the final checks,
  most likely from that signal: the messages were truncated, but another interrupted run gave the same one with "context canceled". One run of be9900b and two 4,000-member runs of 4deb158 exited with an error status after a clean report.
- The time between versions of 4deb158 was not measured alternately. On a loaded machine, with `--training-seconds 60`, it was 69, 95, 71, 71, 72 and 70 s.

After [the work on CPU time](server-cpu.md), on the same kind of machine and without a violation:

| Lockstep | 4deb158 | f1ba3c8 |
| --- | --- | --- |
| Publication (s) | 0.48, 0.49, 0.34 | 0.46, 0.46, 0.28 |
| CPU seconds per update | 0.061, 0.057, 0.057 | 0.053, 0.052, 0.053 |
| Peak memory (MB) | 793, 885, 765 | 791, 878, 810 |
| Acknowledgement, p99 (s) | 1.36, 1.45, 1.49 | 0.91, 1.11, 0.92 |
| CPU ms per update at 4M parameters, 400 members | 14.2, 13.7, 13.5 | 14.2, 14.9, 15.6 |
| The same, 4,000 members | 11.0, 11.2, 11.7 | 12.5, 11.5, 11.7 |

## Lost servers

One run of 28 rounds, before [the changes to failover](lost-server-rounds.md), had 3 coordinators and 2 aggregators, each on a virtual machine
with 4 Zen 5 vCPUs that also ran a network tunnel. Two more machines ran `sparsemerge bench --cluster cluster --generators 2 --links 5-50 --step-seconds 1 --rounds 28`.
A server got SIGSTOP, and was killed and restarted 25 s later. The median round took 14.4 s. That round took 18.7 and 17.9 s for the leader,
18.3 s for a follower and 17.7 s for an aggregator. Publication took 0.6 s, and the largest server 1,037 MB.

The faults were triggered by the bytes that a server had read. That was meant to find the upload peak, but the counter includes file reads,
so both faults of the leader came 0.2 s after a publication. The leader was replaced after 1.1 s. No unsynced write was dropped.

The ratio to the median round says little about the fault. On separate machines the generator's cycle of four rounds took about
14.4, 9.7, 16.7 and 17.2 s without one, and all four faults fell into the longest kind, which then took 17.7 to 18.7 s. With two aggregators,
the merge of the long rounds took up to 1.6 s. A guess that was not tested: members time their uploads to end together, so replication and the
aggregators' prefetch fall behind. That would get worse with 2,000 members, who were not run.

## Figures of 0.2.0 that were not measured again

- `export` took 1.3 s and 0.22 GB, `evidence --rounds 4` 1.2 to 2.4 s, and `verify` 28 CPU seconds and 0.56 GB.
- From 40M to 400M parameters, with 40 members and no map: 9.5 times the CPU time and 5.7 GB of memory.
- Without a map, publication took 0.64 to 0.68 s, and a round had 7.2 GB of downloads.
- `shard_imbalance` with 8, 12 and 16 aggregators was 1.05, 1.11 and 1.06, because a round's 76 or 77 partitions do not divide evenly by 12.
- `failover_max_seconds` with 64 members was 0.55 to 0.87.
