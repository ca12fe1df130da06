# Speed of the coordinator

**Problem.** At the baseline a profile of the three coordinators (three rounds of the reference workload, 68 CPU s)
showed 21 s in downloads, 11 s in background tasks, 5.5 s in admission and 5 s in receiving blobs. The largest gap,
publication, was the codec's: see `delta-encoding.md` and `aggregation.md`.

Each change below was removed alone from commit `4cc7fe0` and timed alternately on an idle 32-core machine, three runs
of `sparsemerge bench --json` each.

| Build | Acknowledgement median (s) | p99 (s) | Publication (s) | CPU ms per update | Peak memory (MB) |
| --- | --- | --- | --- | --- | --- |
| Everything | 0.21, 0.20, 0.23 | 0.31, 0.32, 0.27 | 0.28, 0.26, 0.30 | 33.7, 30.4, 31.6 | 912, 886, 903 |
| Without the quorum gate | 0.25, 0.30, 0.25 | 0.33, 0.38, 0.32 | 0.30, 0.28, 0.29 | 34.3, 32.9, 32.0 | 927, 912, 873 |
| `GOGC` 100 instead of 40 | 0.23, 0.22, 0.21 | 0.36, 0.32, 0.29 | 0.31, 0.33, 0.26 | 35.6, 32.5, 31.0 | 1,443, 1,447, 1,413 |
| Without the delta cache | 0.22, 0.21, 0.21 | 0.32, 0.34, 0.29 | 0.26, 0.26, 0.25 | 34.0, 32.9, 31.8 | 888, 892, 916 |
| Delta replicated after it is applied | 0.20, 0.23, 0.24 | 0.31, 0.33, 0.32 | 0.26, 0.27, 0.24 | 33.4, 32.3, 32.0 | 906, 883, 878 |

- **Quorum gate.** In a burst all 400 uploads saw an open round, so the 160 that would be stale were also written to
  three disks. A replica now replicates only its share of what the round still needs. It gains 20% of the median.
- **Earlier garbage collection** saves 540 MB at no measurable cost, because the heap has few pointers.
- **Serving the newest delta from memory.** In a separate test of 133 concurrent downloads of 15 MiB on a busy machine,
  a download cost 21 to 23 ms of CPU from the file and 17 to 18 ms from memory. End to end on the idle machine the gain
  is 1 to 8% of the CPU time in each pair, which is within the spread between runs.
- **Replicating the delta while the leader applies it** gains nothing on loopback. It stays because it is one call and
  can hide up to the 0.1 s of applying on a slower network, which was not measured alone.

## Tried and dropped

- **One system call per 128 KiB of TLS records** (commit `7d75654`). The guess was that the write calls, one per 16 KiB
  record, were the cost. Batching gave 19 to 22 ms per download against 21 to 23, and 16 to 17 on top of the cache: most
  of the kernel's time is copying and zeroing pages, not entering it. Not worth 90 lines below `crypto/tls`.
- **Not validating an update that is already stale** would save 0.2 of the 1.1 CPU s per replica in a burst (calculated).
  A late update above the bound would then be called stale, not refused and logged, so it was not built.

## Found by measuring

- An idle coordinator used a tenth of a core on a busy machine, nearly all in timer wake-ups; over a 25 s round that was
  half of the CPU budget. Three 50 ms polls became events, and the keepalives of Raft and the aggregators became rarer.
- With one follower's disk capped at 10 MiB/s and 100 operations a second, on separate machines, the acknowledgement p99
  was 5.1 s and the turnaround 29.3 s against 21.3 s of transfer. The quorum was unaffected (1.0 s), but each request to
  that replica waited 2 s for a read barrier before it moved on. Once a probe has timed out, the wait is now 0.3 s.
  The gain is unproven: the repeat ran on other machines, where the p99 was 5.7 s without the slow disk and 9.0 s with it.
- A paused replica holds a long poll without any sign. Short polls would cost about 45 ms of CPU per update in a
  ten-minute round (calculated), so the replica sends `102 Processing` instead, and the client leaves after 2 s of silence.
