# Shortening the round to its transfers

**Problem.** A round was planned as the transfers plus 1 s from its opening, and the servers' time from the close to the next opening came on top.

**Roofline.** At 400 x 40M, a preview of 2.1 MB and an update of 1.6 MB take 5.95 s at 5 Mbit/s, and 6.25 s with their headers. Nothing else has to be serial with them on the slowest link:
a member downloads one version while the servers commit, merge and publish the next. The servers' own limit is separate. Each replica takes in 384 MB a round, which is 3.1 s at 1 Gbit/s,
so uploads must end throughout the round and not at one instant.

| Change | Effect by itself |
| --- | --- |
| No fixed second | 1 s less, by calculation. It was meant to let a member train on the new version before it submits, but no step fits into it |
| The length counts from the previous close | The servers' time less: 0.3 s with 4M parameters, and up to 2 s at the reference, where an upload on the slowest link must still fit |
| Each member has its own target, spread over the quorum's bytes at 1 Gbit/s | not measured by itself. It costs a fast member 1.5 s of freshness on average, which brings it to what the simulator assumes of all |
| The lead time includes the commit, up to a tenth of the round | The median update arrived 0.4 s before the target in place of 0.1 s, so fewer rounds met their timeout. Without the bound, members that wait for `minimum_updates` would upload ever earlier |
| 10% for headers | 7.10 s with 6 real agents. 5% is their real share |

`bench` with 40 members, 4M parameters and links of 0.5 to 5 Mbit/s has the reference's transfer times. It ran with members 50 to 150 ms away, 0.5% loss and servers 80 ms apart, on four cores of an overloaded machine; one run each.

| Version of the schedule | Real agents on the slowest link | Between versions | Longest over median | Stale bytes |
| --- | --- | --- | --- | --- |
| No allowance for headers; agents not yet caught up | 0 | 6.46 s | 1.04 | 7% |
| The same, 40 rounds | 4 | 6.67 s | 1.17 | 19% |
| 10% for headers, the commit in the lead time, the final selection | 6 | 7.10 s | 1.19 | 13% |

Two of the 40 follow the protocol of 0.5.0 and upload in every round, which alone is 3% of the bytes, and one spare is 4%.

At full size, with 400 simulated members on an idle machine, the stores' links are the limit: 8.7 s with three stores, and 6.1 s with six. 10% and 8% of the bytes were stale.

## Both directions at once

Not built, by calculation. The round could fall to 1.25 downloads, or to the upload and its lead time. In the simulator's model of `quick`, rounds of 4.3 to 5.3 s ended within 0.003 of the loss of 5.9 s,
and a version that arrives at once gained only 0.004, or 4% of the time. DiLoCo, which would be granted the same, would save 16 of its 77 s a round. A round therefore still lasts as long as both transfers
in turn, a half-duplex link carries it, and the simulator's clock is unchanged.

## Round trips that remain

The view, the manifest and the download are three requests in sequence after a publication. They delay only the start point and not the next round, because a member takes its task and uploads
while it downloads. The mark of a delta is recorded beside its upload.

## The agent's disk

A delta of 40M parameters is 15 MB in the log, so twice as many rounds would double the writes. `BenchmarkAgentProcess` with a delta in each of 35 rounds wrote 36.6 MB a round in 0.5.0 and 34.0 MB now, one run each.
The database used to write each update up to four times, because bbolt rewrites all values of a page. The trainer now submits no delta on standby, in 40% of the rounds, and its levels take a sixth fewer bytes.
By calculation that is 2.5 MB/s in rounds of 6 s, against 2.6 MB/s in rounds of 14 s. No run has measured it.

## Long round trips

Ten members with 100,000 parameters ran 40 of the shortest rounds, with two real agents 600 ms away. The pipelined one was saved from round 8 on and missed at most one round in a row. The one with files,
which needs the newest version for a task, was first saved in round 23, and then missed at most two. A round took 1.9 s for a plan of 1 s.
