# The agent's time and memory

**Problem.** At 40M parameters on 2 cores the agent has 1 s to select, encode and commit, 0.5 s to apply and verify a
version, and 600 MB. A simulation also runs 400 agents on one machine.

**Roofline.** A round touches four files of 160 MB: version, start, delta and residual. At 200 MB/s each fsync costs
0.8 s, so only one fits. The version is verified against its manifest, the start is derived, and an unacknowledged delta is
trained again; only the residual is fsynced ([agent-state.md](agent-state.md)). Selection needs one pass over memory.

**A wrong guess: the disk.** The roofline above assumed 200 MB/s. Four `dd` runs in a row gave 196 MB/s, 568 MB/s, 1.9 GB/s and
2.1 GB/s; the virtual disk seems to be slow only on blocks that it has never written. Most runs below therefore saw a fast disk, on
which the measures aimed at a slow one show nothing. The one run on a fresh disk took 0.86 s for the commit.

Each change removed alone, at 40M on an idle machine, six alternating runs, median (range) of the commit in seconds:

| Variant | Commit | Verdict |
| --- | --- | --- |
| First version | 0.25 (0.20 to 0.28, and the 0.86) | |
| Update built after the fsync, not during it | 0.22 (0.21 to 0.24) | no measurable gain on the fast disk. Kept: at 200 MB/s it hides the 0.08 s of selection and encoding, by calculation |
| No early writeback (256 kB pieces) | 0.21 (0.18 to 0.22) | early writeback was a loss. In 2 MB pieces it costs nothing (0.16 to 0.19 with, 0.17 to 0.18 without), and is kept for the same calculated reason |
| No huge pages | 0.27 (0.24 to 0.31) | about 0.04 s, also on loading a version. Kept |
| Version and start fsynced too | 0.23; a task takes 0.14 against 0.09 | not fsynced |

Other attempts:

| Change | Before | After |
| --- | --- | --- |
| Top-k: a sampled threshold and one parallel pass, instead of exact radix selection in three (still the fallback, so the result is exact) | 107 ms | 39 ms |
| Top-k: test four values per branch, and collect values during the scan (commit 1c4d016) | 38 to 39 ms | 38 to 42 ms; removed. A profile on a busy machine had blamed the later gather |
| Workers take 2 MB extents, so that no two fault in one huge page, together with the larger writeback pieces (not alternated, and the second figure had the cluster on other cores) | 0.25 s | 0.18 s |
| The codec's vectorized, parallel delta decoder and weight update ([delta-encoding.md](delta-encoding.md)), on applying a version | 0.60 to 0.81 s | 0.14 to 0.15 s |
| Idle private memory with 20 threads: two collections a second after the last commit instead of one, because `sync.Pool` keeps its buffers through the first | 40 MB | 10 MB |

Whole vectors live outside the Go heap and are unmapped after each step, so an idle agent holds none. Keeping the version in
memory would save reading it, about 30 ms of a turnaround of many seconds, for 3.8 GB in a 400-member simulation.

**What remains.** The commit is about twice its limit on the fast disk: accumulation is scalar (28 ms on one core), and
quantization and encoding use one core (about 40 ms). Assembly could save under 0.1 s of a round, and was not written.

**At 400M parameters** applying a version took 1.38 s on the idle machine (9.5 times) and the peak was 1.9 GB (9.1 times).
On ext4 the whole benchmark did not finish within its 110 s timeout, so the commit was timed on tmpfs. On the idle machine (one run)
it took 10.0 s against 0.93 s at 40M, 10.8 times; a task took 1.70 s against 0.16 s. On an overloaded machine the commit's ratio was
15 and 19. Every step is linear. Why tmpfs was five times slower than ext4 at 40M was not found; the first touch of a fresh
virtual machine's memory, in 4 kB pages, is a guess.

## Vectors in place

**Problem.** Pipelined rounds keep the version and the residual in memory. Both were immutable, so each change allocated a second one, and the peak at 40M rose from 0.3 to 0.7 GB.

**Minimum.** A start point needs both vectors in every round: 320 MB. One delta (7 MB), one update's entries (about 13 MB) and the
runtime (about 20 MB) make 360 MB. Less would need a dense file to be written, or a log to be replayed, in every round.

| How a response reads a vector that must change | Flaw |
| --- | --- |
| A lock | A paused trainer stalls the agent |
| Abort the response | A trainer that needs more than a round to read it never gets one |
| Always copy | Each collision restores the old peak |
| **Wait up to 0.5 s, then copy** | A slow reader still costs a copy |

Only the last was built. `BenchmarkAgentProcess` with `GOMAXPROCS=2`, 36 or 40 rounds, four alternating runs on an overloaded machine:

| | Before | After |
| --- | --- | --- |
| Peak MB | 682, 680, 831, 775 | 418, 417, 423, 414 |
| Peak MB after a restart | 865, 652, 652, 651 | 450, 453, 450, 435 |
| CPU seconds per round | 1.78, 1.86, 1.61, 1.42 | 1.44, 1.67, 1.37, 1.46 |
| MB written per round | 31.5, 32.3, 32.9, 32.7 | 31.1, 32.2, 32.7, 32.7 |

The changes were not measured alone. By calculation, each vector saves 160 MB, and streaming the log entry 20 MB. Selection no longer copies the
admitted partitions (40 to 80 MB), which this benchmark's single member does not have. A collection after each 8 MB keeps garbage from doubling the heap.
The 60 MB above the minimum are probably the intermediate arrays of selection, quantization and encoding.
After 36 rounds in each trainer mode, one with a partition period of 2, the weights had the same digests as before.

**Costs.** A delta is now decoded after its download, not during it, which delays a version by the 0.15 s measured above. A refused delta or
a failed write spoils the residual in memory, so its log is replayed. A result other than the last version still needs a third vector.
