# Catching up from the newest version

**Problem.** A returning member downloaded a checkpoint and then every later delta. With rounds shorter than that download,
retention deleted the deltas first: 4 of 5 agents never caught up, and the others downloaded up to twice the dense size D.
A restart began again at zero. The goal was to always complete, within 1.25 D.

Let s be the share of a round that one delta takes on the member's link: 0.28 for 3 bits per parameter at 40M and 5 Mbit/s.

| Option | Download at s = 0.28 | |
| --- | --- | --- |
| Pin the checkpoint and its deltas during a download | (1 + 0.094 per round of the checkpoint's age) / (1 - s): 1.39 to 2.6 D | calculated; also needs replicated leases |
| A checkpoint in every round | 1.39 D | calculated; 160 MB of fsync a round |
| Segments from the newest version, and only the matching prefix of each delta | -ln(1 - s) / s = 1.17 D | calculated |
| **The same, with Zstandard on the byte planes** | 0.96 D | measured on a simulated link |

Compression alone gives 0.84, and removes the zeros of version 0, so checkpoints needed no new format. Every coordinator
already holds the newest weights, and a delta cut at a block boundary is itself a delta. Only the final weights digest is
verified, which also makes an fsync of the progress file unnecessary.

At s = 0.5 the download is 1.13 D, and at 0.8 it is 1.68 D: the goal holds to a little over 0.5. At s ≥ 1 no method keeps a member
current. So an agent that catches up reports itself ready, and its reservation stretches each round beyond one delta on
the slowest supported link.

On real processes, with default retention, one other member that uploads without pause, and a throttling proxy; one run each:

| Parameters | Link | `training_seconds` | Rounds during the download | All bytes received |
| --- | --- | --- | --- | --- |
| 2.36M | 5 Mbit/s | 0 | 41 | 1.24 D |
| 2.36M | 5 Mbit/s | 1 | 8 | 0.93 D |
| 20M | 50 Mbit/s | 1 | 6 | 0.88 D |

Those runs cut deltas only at blocks of up to 2M values, so a small adapter received each delta whole: an independent check
measured 1.49 D at 1.09M parameters. The coordinator now encodes the first two blocks again for the exact prefix, which gives a
small adapter the figures of a large one: 1.13 D at s = 0.5.

**Wrong guess.** The first design made one request for the rest of the vector, which the coordinator ended at the next
version. It passed on the simulated link and failed on real sockets: the buffers took a whole small adapter at once, and
the following deltas were deleted while it drained. The client now sizes each request to about a quarter of a round.
Doubling the size after each request without a new version still overshot a retention of two rounds; a quarter more does not.
