# Aggregation

## Problem

240 updates of 400,000 entries are 96M entries, or 1.1 core-seconds of decoding and adding. Publication may take 0.3 s in
all, a lost aggregator may cost 3 s, and a faulty one must not change a version. Times below are from `BenchmarkMerge` on
an idle machine with 32 vCPUs; the leader has 4 cores.

## Push, not pull

The first plan had aggregators pull byte ranges from the leader. Each pull is a verified read of the whole payload, so 16
aggregators would make the leader hash every payload 16 times. The leader now pushes: it reads a payload once, into a cache
of 64 MiB, and sends each aggregator a slice. A slice is itself a valid payload whose other segments are empty, so the
aggregator needs no second format. Every request states how many updates the session must already hold, which detects a
restart and a repeated request with one integer.

## Attempts

| Change | Before | After |
| --- | --- | --- |
| Prefetching, 4 aggregators of 4 cores | 0.30 to 0.36 s | 0.08 to 0.11 s |
| Prefetching, 10,000 updates | 7.4 s | 0.15 s |
| Prefetching, 400M parameters | 2.8 s | 0.79 s |
| Request bodies that refer to the payloads instead of a growing buffer | 557 MB of buffers per round | about 1 kB per slice; time not measured alone |
| Idle heartbeats every second instead of every 200 ms | 60 requests per second in a cluster of 3 + 4 | 12 |

- Without prefetching, 16 one-core aggregators are 7 times faster than one, not 16: about 0.15 s of reading, TLS, decoding
  and encoding stays on the leader. With prefetching, more than 4 aggregators gain nothing.
- A wrong reading: the reference case first measured 0.36 s and the 400M case 3.7 s, with or without prefetching. The first
  of only two or three iterations paid for the first touch of every buffer, which is very slow on a virtual machine. The
  benchmark now merges once before it measures, and a new leader touches its sum buffer at the first prefetch. The other
  buffers still make a leader's first publication slower than the rest.
- The leader's memory is the sums (4 bytes per parameter), the payload cache and about 12 MB per encoding core. The
  benchmark process, which also holds 126 MiB of payloads and runs with the default `GOGC`, peaks at 0.76 GiB with 240
  updates, 0.85 to 0.93 GiB with 10,000, and 3.6 GiB at 400M.

## Slow, paused or busy

A timeout that cancels work cannot be both short and safe on an overloaded machine. So nothing is cancelled: a late range
gets a second session, then a third in the leader, and the first result wins. A false alarm at most triples the work.

The first rule was "600 ms without a response". Under the race detector on a loaded machine it moved most ranges for no
reason, which a test of the per-aggregator entry counts showed. Heartbeats now separate the cases: 0.6 s for a process that
is silent, 1.5 s for one that is alive. Fast heartbeats cost idle coordinators measurable CPU, so an aggregator sends them
only while it handles a request.

- One of four aggregators stopped with SIGSTOP at the close: 0.92 to 0.99 s.
- The leader and 16 aggregators on 2 cores of a loaded machine, without prefetching: the merge finished in 5.0 s.
- In a run of 238 rounds and 70 faults with 5 coordinators (`bench --faults --seed 77`, 60 members, 1M parameters), killed,
  paused, partitioned and wrong aggregators gave a longest merge of 0.91 s. An earlier run of that command, on a heavily
  loaded machine, paused publication for 5.9 s while one aggregator was unreachable. The repeat took 0.61 s at that fault,
  and the cause of the 5.9 s was not established. The fault just before it in the schedule drops all replies to members and
  pauses them for 5 s, so the figure may have been the tail of that one.

## Finding the faulty aggregator

Only the total checksum is recorded, because 306 per-partition checksums would add 2.4 kB to every update's log entry. On
a mismatch the leader merges one range after the other itself until the total is right, and excludes each aggregator whose
checksum differed. That costs at most one local merge (0.43 s), once per faulty process. If the total is still wrong, the
saved payloads or the leader are at fault, and the merge fails instead of publishing.

## Balance

Each group of as many stripes as there are partitions is shuffled on its own, so any long range is exactly even and only
its two ends are random. A rotation per group would need no table, but it gives neighbouring stripes to neighbouring
partitions, and so a small hot tensor to a single aggregator. The result is 1.02 for two hot layers on 4 aggregators,
against 3.68 for contiguous ranges. When the hot set is only about 600 stripes (every fourth row of two layers), 16
aggregators get 38 each, and sampling noise gives 1.29. Smaller stripes would fix that case; with prefetching it does not
delay publication, so they stayed at 1,024.
