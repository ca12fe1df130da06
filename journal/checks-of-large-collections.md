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

## Measurements of the first design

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
The next saved update came after 9 to 12 s. A pass over all files took 24 s, and the member trained for 83% of the run's first 45 s.

A timer thread for each file's result took 40% of the first scan's main process, under a profiler. It is now a socket timeout.

## Two million files, and 500,000 objects

[The manual](../docs/contracts.md#large-collections) has the results. The large member had two cores, and the coordinator and two members with 40 files a third. The quorum was two of three.
The local corpus came from a real first scan, with tests running beside it. The other two corpora were copied from its first 500,000 rows with their own paths and signatures, so their first scans were not measured.
A reader needed 6.3 ms of CPU per object, on 5,000 objects and before the change to one request.

| First scan of 2,000,000 files | |
| --- | --- |
| Elapsed | 1,602 s |
| Limit: 3,220 CPU seconds on three cores | 1,073 s |
| Readers | 2,477 CPU seconds: a third in encoding detection, and a third in fingerprints and sketches |
| Main process | 743 CPU seconds, of which 180 s follow the last file, on one core: grouping drafts and choosing the evaluation set |

### The first minute

**Wrong guess:** the start of the checking processes lowers the first minute's share. It is evaluation. Before version 64, a member may spend 0.2 s per version on it, which is 20% of a round of 1 s.
A large member has the full sample of 4,096 tokens, and the members with 40 files have two passages. Afterwards the budget is 2%, and all three cases trained for 96 to 98% of the time, as measured over 40 to 45 s to within a round.

### Changes

Ranges are of three alternating runs. Single values are of one run.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Up to 64 files per request to a reader | Main process's CPU seconds for 10,000 files, 2 of them for imports | 6.6–7.2 | 4.9–5.6 |
| Queries of an edit read `contracts` in row order, once for unused contracts, and held-out passages by their contracts | One edit at 2,000,000, s | 30 | 7 |
| A new pattern scans only the paths that it covers | CPU µs per file, with the final check | 284–318 | 67–74 |
| Contracts without a shared fingerprint are rejected in batches | CPU µs per comparison | 15–16 | 3.2–4.5 |
| A listing includes the status of up to 32 entries | Walk of 3,000 directories on the share with an exclusion, s | 5.3–6.5 | 1.9–2.1 |
| Access threads are reused, and start after two slow samples instead of one | The same | 1.9–2.1 | 1.1–1.5 |
| S3 timestamps are parsed by `fromisoformat` | CPU µs per listed object | 179–181 | 53–65 (not alternated) |
| One request per small object | Readers' CPU seconds for 1,000 objects | 6.1–6.7 | 4.2–4.6 |
| CSV: the first pass keeps no lines, and a record is built once | CPU seconds for 40,000 short rows (0.6.0: 1.45) | 2.3 | 1.7 (not alternated) |
| The model stays loaded | Loading the tiny model, s; a real one was not measured | 3–4 at a start | none |
| Pass over the largest directories | Deletion of an old file noticed after, s | Up to two passes over all files: 90 | 0.4, 0.5 |

Requests with several files shortened that scan only from 11.0–13.3 s to 9.5–13.5 s, because the readers limit three cores. The queries of an edit were not measured separately.
Batches of fingerprints gain little for contracts that share boilerplate with the excluded text, because those take the exact comparison. CSV with long texts still takes 1.8 times as long as in 0.6.0, 0.47 s for 14 MB, because the quoting is determined in a pass of its own.

The directory pass does not cover an overwrite in place, which leaves the directory unchanged. inotify would, but not on a share, and was not built.
The directory pass cost 0.07 cores, and all passes together 0.8 to 1.3.

**Found by accident:** the measurement suspended a trainer for 330 s. That counted as the duration of its passes, so they then paused for 330 s, and a deletion went unnoticed. A pause is now the shorter of the last two passes
(`test_one_long_pass_causes_no_long_pause`).

## An attempt to send nothing after any withdrawal

A prototype checked, before each submission, the files of all passages since the last discard. A real trainer with a tiny model, rounds of 1 s and 60,000 local files ran once with it and once without, on three cores.

| After | 30 s | 60 s | 90 s | 120 s | 150 s |
| --- | --- | --- | --- | --- | --- |
| Passages to check | 3,500 | 6,500 | 10,300 | 14,200 | 18,200 |
| Duration of one check, s | 0.1–0.2 | 0.2–0.3 | 0.3–0.4 | 0.4–0.5 | 0.6 |
| Deltas in the last 30 s (without the prototype) | 29 (30) | 30 (30) | 30 (30) | 29 (29) | 27 (30) |

The check grows by 32 µs per passage, and 120 passages per round. The following rows are calculated from that, and from 80 µs per file on the share.

| Variant | Why it was not kept |
| --- | --- |
| The prototype | The check exceeds a round after 260 rounds, and ten rounds after 2,600, which breaks the promised inclusion |
| Only the passages whose weight has not decayed below float32's precision | That is 546 updates, or 65,000 passages: 2 s locally, 5 s on the share, and 65,000 requests per update on S3. `decay` can be 1 |
| Discard the residual whenever the check exceeds a tenth of a round | Every 26 rounds locally and every 10 on the share, while the residual needs about 33 to be sent. On S3, the requests grow with the square of that period |
| Hold a delta until a pass that began after its steps has ended | It only proves that the steps preceded the withdrawal, which the check of the passages just read already does. The residual still leaves |
| One update per complete pass | One update in 40 rounds. With rounds of at least two passes, the present design already gives that |
| inotify | Exact for a local disk, but not for a share or S3, and it needs a watch per directory. Not built |

None of them helps with a new excluded copy, which can appear in any directory, and so takes a whole walk to find. An exact rule needs one access per file and update, so its cost cannot be independent of the collection.
`test_submission_checks_each_file_whose_training_can_be_in_the_residual` is expected to fail.

## What remains

- An overwritten file, an entry of a small directory, and any object on S3 take a pass over all files to notice, unless they were trained on lately. A pass takes 10 to 25 µs per local file, and 80 µs per file on the share or object, on one core.
- An edit still takes 7 s at two million files: 2.3 s to list the digests for `trained-contracts.v1.npy`, and 16 sequential reads of a table. It accesses no other file.
- A restart takes 60 µs per file on one core, and groups all drafts again after any change: 75 s at two million.
- A new pattern walks all directories on one core, which is most of its time on the share.
- A reader makes four accesses per file in sequence, so a first scan on a share or S3 waits more than it computes.
