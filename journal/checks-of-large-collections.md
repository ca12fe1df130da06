# Checks of large collections

## Problem

Release 0.6.0 took the status of every file, in sequence, before each delta and each loss. With 50,000 files on a share, a member trained for 2 to 6% of its time and
needed 368 s after one edit. Meanwhile the agent sent 12 updates from a residual that had a deleted contract.

## Options

| Option | Verdict |
| --- | --- |
| One update per complete check | Exact, but a pass over 500,000 files on a share takes 11 s or more, so the member would miss ten rounds of 1 s in a row. Kept for up to 2,000 files |
| Check only the files trained on since the last discard | That set grows to the whole collection within hours, and a restart does not know it |
| Threads in the trainer | Each status call must take the interpreter's lock back from training. Not built |
| A forked checker | Another thread may hold a mutex of SQLite at the fork. Not built |
| Discard only if the changed file was trained on | Saves most discards, but needs a durable set of trained files, and changes a documented rule. Not built |
| **Check the files just read before each submission, and the rest in passes beside training** | Chosen |

Each process of the trainer logs the passages that it reads. A submission waits for the status of their files, so a passage that is read after a withdrawal is never sent.
Separate interpreters repeat passes over the files of the last 20,000 passages, all files, and the excluded paths. They use 64 threads once accesses wait, and none on a local disk.
The walk for exclusions revisits the known covered directories every half second.

## Measurements

Real trainers with a tiny model, rounds of 1 s, files of 40 words on tmpfs, two small members, and 8 cores of a machine with a load of 45 to 80. The share is a preloaded delay of 1 ms per operation.
S3 is a mock on loopback, with one prefix per contract. Each value is one run.

| | 500,000 local | 500,000 on a share | 50,000 on S3 |
| --- | --- | --- | --- |
| First scan, s | 474 | not measured | 100 |
| Time in training (small member) | 81% (95%), in the run's first minute | 96% (95%) | 82% (94%) in the first minute, then 95% (95%) |
| Rounds saved, with a quorum of two of three | 38 of 59 | 40 of 59 | 54 of 116 |
| Most rounds missed in a row | 1 | 1 | 2 |
| Edit of a random file: noticed after, s | 3, 3 | 2, 39 | not measured |
| Updates saved meanwhile | 2, 2 | 1, 24 | |
| Next saved update after, s | 10, 10 | 10, 49 | |

**Wrong guess:** a pass over all files is fast enough by itself. The edit that took 39 s let 24 updates leave. That led to the pass over the recently read files: the residual decays by 3% a round by default,
so they are most of it. In a second run on the share, four edits of files that had been trained on 0 to 25 s before were noticed after 1.4 to 2.2 s, with one update saved meanwhile each.
The next saved update came after 9 to 12 s. A pass over all files took 24 s, and the member trained for 83% of the run's first 45 s. Why each run's first minute has a lower share was not found.

A timer thread for each file's result took 40% of the first scan's main process, under a profiler. It is now a socket timeout.

## What remains

- A file that was last trained on over 20,000 passages ago, or before a restart, or on S3 before the last check, takes a pass over all files to notice.
- Each withdrawal reloads the model, and a new excluded text is compared with all contracts while training waits.
- With an exclusion, a complete scan takes the status of one directory's files at a time, which is slow on a share with one directory per contract.
- Two million files, and 500,000 objects, were not measured.
