# The servers' CPU time per update

**Problem.** Pipelined rounds took 0.063 to 0.068 CPU seconds per update on Zen 3, against a goal of 0.05. The changes below gain
about 7%, so **the goal is still missed**.

## Profile and roofline

The profile covers four reference rounds of all seven servers. The machine was overloaded and the rounds took four times as long, which
inflates polls, Raft and the scheduler. Those rows also include their system calls. The roofline is calculated for an ordinary round:
1.3 MB and 2.2M entries per update, 60% of the updates saved, and a delta of 6.7 MB. Its rates are assumed, not measured.

| Work | Share of the profile | Roofline per update | ms |
| --- | --- | --- | --- |
| Validating; merging | 19%; 13% | 1.6 decodings, with a dependency chain of 10 cycles per entry at 3 GHz | 12 |
| System calls: sockets, files and fsync | 25% | 19.5 MB copied at 4 GB/s | 5 |
| SHA-256 | 5% | 7.7 MB at 2 GB/s | 4 |
| AES-GCM | 4% | 12.7 MB at 3 GB/s, half of it for the download | 4 |
| Coding the sums and the delta | about 3% | 10M sums, encoded twice and decoded four times per round | 1 |
| Signatures | 0.5% | One verified, three made | 0.2 |
| Screening | 5% | | |
| Allocation and garbage collection | 6% | | |
| Heartbeats of polls; Raft; the scheduler | 4%; 5%; 6% | | |

The roofline is about 26 ms. No single gap is as large as the distance to the goal.

## The update decoder

Nanoseconds per entry to validate / to merge on an idle Zen 3 core. The variants ran interleaved in one process, and each figure is the
middle of three medians. `BenchmarkSegments` has nearly the first column's workload.

| Variant, each on top of the one above | 22% density, 1.5% of levels above 1 (the default run) | 4%, 17% | 4%, 50% |
| --- | --- | --- | --- |
| Before: 90 instructions per entry | 7.42 / 6.14 | 7.67 / 7.03 | 8.24 / 7.44 |
| Chunks of 256 entries in fixed arrays: 70 (`3602614`) | 7.46 / 6.30 | 7.58 / 6.95 | 7.93 / 7.49 |
| **A branch for level 1, which also skips the norm: 57** (`c083e97`) | 6.42 / 5.71 | 8.77 / 8.50 | 8.16 / 8.24 |
| A scaled history and no masks: two cycles less in the chain | 6.37 / 5.66 | 8.41 / 8.40 | 8.15 / 8.12 |

- **A wrong guess, for the second time:** that instructions limit the loop. Chunks gain nothing here. They stay because the buffers
  for whole segments were 20% of the servers' allocated bytes.
- The branch gains 14% and 9% in the default run, and **costs up to 22% where it is unpredictable**. It stays because sparser updates,
  as in a run without a map, have fewer entries in the same bytes. Such a run was not measured end to end.
- The last variant gained 1% here and about 5% on a loaded Zen 5, and was dropped. A table of structs was no faster on either.

## End to end

`sparsemerge bench --server-cores 4 --links 5-50 --step-seconds 1 --rounds 3 --json`, alternately on an idle Zen 3 machine.
The decoder was the last variant, with its index in a register.

| Build | CPU ms per update | Acknowledgement, p99 (s) | Longest merge (s) |
| --- | --- | --- | --- |
| Before | 78.1 (first run on the machine), 59.5, 60.1 | 1.52, 1.14, 1.11 | 0.64, 0.53, 0.48 |
| The decoder, and a large enough buffer in `DecodeUpdate` | 55.0, 54.7, 54.5 | 1.15, 1.25, 0.89 | 0.64, 0.40, 0.48 |
| And validations on all cores but one (`fb8f62d`) | 57.9, 54.8, 55.6 | 0.85, 0.86, 1.01 | 0.35, 0.38, 0.33 |

**Long merges.** Members time their uploads to end together, so each replica gets about 2 CPU seconds of validations within one second.
Without a limit they all entered the run queue, and each step of the prefetch waited behind them. The merge then had to work off the
backlog. The limit may cost 2% of the CPU time. The 1.6 s seen on separate machines was not reproduced on one; there the leader also
sends about 300 MB per round to two aggregators through a tunnel.

## On the wide-area network

The reference on 7 emulated machines, three runs each. User and kernel times are the servers' from version 2 to version 6. The forwarding runs in `bench` itself, takes
7 more cores, and is not counted.

| Build | `server_cpu_seconds_per_update` | User, s per round | Kernel, s per round |
| --- | --- | --- | --- |
| Three stores with saturated links | 0.236, 0.210, 0.202 | 39, 39, 38 | 24, 19, 21 |
| Six stores, batched slices and cheaper screening | 0.183, 0.180, 0.187 | 36, 33, 33 | 16, 15, 18 |

So a third is kernel time: segments of 1,448 bytes, TUN devices and files. In a profile of the aggregators on a busy machine, validating took 22%, merging 16%, screening 13%, receiving and writing copies 15%,
and the scheduler 7%. An update now has 2.7M entries, so **its two decodings alone take 33 ms on an idle core, of a goal of 40.** The loop has 57 instructions; reading its assembly found about 12 to save, or 5% of the total.
Only a new update format with several entries per symbol, together with fewer copies, could approach the goal.
[Later runs](where-a-round-goes.md#what-stands-in-the-way) measured 0.174, 0.174 and 0.164 s with the screening's bitmaps, against 0.202, 0.168 and 0.176 s before.

## Not built

| Idea | Gain per update | Why not |
| --- | --- | --- |
| Socket writes of 128 KiB for downloads | 0.2 to 0.6 ms, measured with plain TCP and 57 slow readers | 90 lines below `crypto/tls` |
| Nagle's algorithm; `TCP_NOTSENT_LOWAT` | none; 0.3 to 1.2 ms worse, in the same test | |
| Not validating stale updates | about 5 ms, calculated | A late update above the bound would not be refused and logged |
| `O_DIRECT` for updates | up to 5 ms, estimated | The merge and screening would read 600 MB per round from the disk, and not every file system has it |
| Screening from the merge's read of an update; storing an upload without hashing it again | 0.8 and 0.5 ms, from the profile | Each couples two packages, and the second removes a check |

## Why the figure doubled after 0.5.0

`server_cpu_seconds_per_update` at the reference on loopback went from 0.066 to 0.13. **Most of that is the workload and the divisor.** The decoder had not changed.
These are `perf` profiles of all servers, with 100 members and six rounds, one run each on five cores of a busy Xeon. They include the servers' start.

| | 0.5.0 | 0.6.0 | Cause |
| --- | --- | --- | --- |
| Reported per upload; per saved update | 0.083; 0.138 | 0.181; 0.212 | |
| Uploads for 360 saved updates | 600 | 423 | The divisor: selected uploaders removed most stale uploads, which are neither copied nor merged. That is a factor of 1.4 of the 2.2 |
| Entries per update; levels above 1 | 1.8 to 2.0M; 1% | 2.5M; 9% | The workload: simulated updates now fill their byte limit |
| Decoding, CPU seconds | 13.1 | 26.5 | Those entries, and a mispredicted branch. The screening's decodings are about an eighth |
| The screening, without its decodings | about 1 | about 4 | The code: two aggregators measure each update |
| Previews, keyframes and the compressed checkpoint | 0 | about 8 | The code. They cost the same with 400 members, so a quarter as much per update |
| Kernel; SHA-256 | 9.9; 7.9 | 11.1; 9.6 | |
| All | 54 | 87 | |

The host's load differed between the runs. Decoding one update of each release in the same process took 19 to 23 and 29 to 30 ms, a smaller ratio than the profiles have.
With 400 members, decoding and its consumers take 47%, the screening's other work 5%, and hashing the updates 5%.

### Levels without a branch

At 9% of levels above 1, about half of the magnitudes' states read a bit, so the branch for level 1 was unpredictable. Levels up to 4 now come from a table, and only the validation
computes the norm and the largest level. The figures are nanoseconds to validate / to merge an entry: the best of five alternating runs on an EPYC, and the middle of three such.

| `BenchmarkSegments`: density, mean excess of a level | 25%, 0.1 (the reference) | 22%, 0.01 | 4%, 0.2 |
| --- | --- | --- | --- |
| Before | 7.7 / 7.1 | 6.4 / 5.7 | 9.5 / 8.9 |
| No branch, and the context from tables | 8.0 / 7.0 | 8.1 / 7.0 | 8.3 / 7.3 |
| No branch | 7.5 / 6.3 | 7.7 / 6.6 | 8.1 / 6.9 |
| The branch only in contexts where it is predictable | 7.7 / 6.6 | 7.3 / 6.0 | 8.5 / 7.4 |
| **No branch, and the bit position advances first** | 7.2 / 6.1 | 7.2 / 6.1 | 7.8 / 6.8 |

So it gains 6 to 24%, and **costs 7 to 12% where nearly all levels are 1.** A similar variant validated updates of 0.4% density up to a third slower, because each stripe costs a call.

| The reference on loopback, `--server-cores 4 --rounds 6`, alternately on a shared EPYC | CPU ms per update |
| --- | --- |
| 0.6.0; 0.7.0 before these changes | 159, 128, 124; 132, 132, 123 |
| 0.6.0; 0.7.0 with them, [the publication's](publication.md#the-delta-was-sent-twice) and the pacing | 138, 143, 113; 111, 143, 108 |

The fixes of 0.7.0 cost nothing measurable, and the gain is within the host's noise. **The goal of 0.066 is missed.** Two decodings alone take 0.033 s on a quiet core.

- **Wrong guess, for the third time:** that fewer instructions suffice. The variant with tables for the context gained 15% on the Xeon, whose other hyperthreads were busy, and nothing at the reference on the EPYC.
- Comparing signs without inlining, or unrolled, gained 5 and 14% of the screening and was dropped: the references' 8 MB stream from the L3 cache for each update.
- 32-bit state tables saved two instructions and no time.
