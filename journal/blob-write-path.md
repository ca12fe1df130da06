# Blob transfer and the write path

## Problem

An acknowledgement needs the payload on two of three disks. A burst of 400 payloads of 500 kB is 200 MB per replica, so a p99 of
0.3 s needs at least 670 MB/s on each disk, and 2 GB/s where three replicas share one. The roofline in `BenchmarkSubmit` writes
the same bytes as one file per replica.

## Files

The first version wrote all blobs into one directory. On a quiet machine it took 380 to 520 ms at p99 against a roofline of
about 200 to 330 ms, and 400 blobs of only 5 kB took as long: 460 to 570 ms against 8 ms. So the cost was per file. The guess was
the fsync; the profile showed half of the CPU time in `openat`, waiting for the directory's lock. A small program wrote 3 x 400
files in each way, twice, on a busy machine with ext4 without a journal:

| Layout | 5 kB | 500 kB |
| --- | --- | --- |
| One directory | 435, 240 ms | 879, 485 ms |
| One directory, 16 writers | 539, 209 ms | 599, 592 ms |
| 16 directories for temporary files, one for blobs | 234, 294 ms | 626, 643 ms |
| **16 directories** | 125, 179 ms | 401, 474 ms |
| Files created in advance | 122, 81 ms | 350, 372 ms |
| One segment file, one fsync | 17, 13 ms | 400, 467 ms |

A segment file gains nothing at the real payload size, and would need compaction, because manifests outlive payloads. A pool of
files created in advance is a little faster, but is empty in the first burst unless every start fills it. With 16 directories
alone, the real benchmark's p99 fell from 877, 998 and 943 ms to 549, 662 and 661 ms (alternating runs, busy machine, roofline
about 420 ms). On the quiet machine it fell from 409, 495 and 496 ms to 381, 430 and 408 ms, and for 5 kB from 477 to 564 ms to
242 to 272 ms; that comparison also contains the later changes to elections. The target of 0.3 s is still missed. Small blobs remain far from their roofline, since each needs its own fsync.

The log is one append-only file and not bbolt, whose commit needs two fsyncs; this was not measured. Damage to the file needs no
repair code, because a truncated log is an old disk.

## Checkpoints

One fsync of a large file fills the device queue. While 640 MB were committed, the slowest 500 kB write took 260, 330 and 138 ms.
Flushing 4 MiB at a time with `sync_file_range` made that 23, 27 and 12 ms, and the commit itself slower: 635, 712 and 374 ms
instead of 317, 381 and 266 ms (`BenchmarkPutDuringCheckpoint`). Checkpoints are off the critical path and deltas are on it, so
only blobs above 32 MiB are flushed in chunks.

## Transfer

- **Push, with fetch as the fallback.** Fetch alone would be one mechanism less, but adds a round trip to every acknowledgement.
- **No second transfer.** A follower sees an entry before a queued push arrives. A timeout would fetch again exactly when the
  links are overloaded, so the origin answers that its push is pending.
- **The origin serves from memory.** In the simulation, a lost push together with a slow disk on the origin failed the command,
  because no disk had the blob yet.
- **Streams for messages.** One request per batch would add up to a round trip of queueing. The receiver opens the stream, so it
  can detect a dead connection without acknowledgements.

## Garbage collection

Everything that needs a blob pins it: entries, snapshots, held messages and transfers. Pinning before the presence check makes
collection free of races, and the simulation collects without a grace period to show that safety does not depend on one. A first
version collected nothing during a recovery, which would have filled the disk of a replica that awaits a dead peer while it
receives pushes.
