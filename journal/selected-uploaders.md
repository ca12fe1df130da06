# Selecting the uploaders in advance

**Problem.** Every member uploaded in every round, and a round saves 60%, so 40% of the uploaded bytes were stale. Four mechanisms limited the damage: [reserved slots](reserved-slots.md),
uploads that a replica held in memory or in files, a gate in front of replication, and a grace time in every third round.

**Roofline.** A round needs exactly a quorum of updates: 384 MB at 400 x 40M, where 640 MB were sent. Every byte beyond that buys only tolerance of failures.

## Who may take a slot

An advisory order alone fails invariant 9: members that ignore it fill the quorum before the slow ones arrive. So some update must wait. The options were compared by reasoning and in the state machine's tests.

| Option | Result |
| --- | --- |
| Save every valid update at once, and close only when the members that are behind have arrived | not built: a round would exceed its quorum, against promise 3 |
| Answer `stale` to a member that is not selected | not built: `stale` means that the round has closed, and a client of 0.5.0 could not substitute for a failed member |
| Only selected members take slots until the timeout | not built: a quorum of clients that ignore the selection would wait in every round, even round 1 |
| Each update waits for all members ahead of it in the queue | not built: one late update of 240 costs the round 10%, and at a failure rate of 0.5% that is 70% of the rounds |
| Priority only after two misses | not built: beside members that upload at once, a slow one is saved in every third round in place of every second |
| **Priority after one miss, but as many such members as there are spares may miss again** | chosen. It needs no rule about the sender |

**A wrong guess:** that the spares would displace different members each time. With a fixed order of arrival, the last 12 of 400 were saved in 17 of 50 rounds. A member below 85% of the average share is therefore not displaced.

An update without a slot is *pending*, the state that `minimum_updates` already needed. It is replicated like any other, and a later entry saves it. A replica therefore keeps no content and proposes nothing twice.
The price is that the uploads of clients that ignore their standby are always replicated; the gate used to drop some of them.

The three sets are bitmaps, under 2.5 kB in the log for 4,000 members. Ties in the queue are broken with the round's secret key. A round robin by id would let each member compute who else is selected,
and its period could coincide with the partition period, so that a member would never send some partitions.

## Substitutes

| Option | Result |
| --- | --- |
| Call as many as are missing | not built: the round then waits for the slowest link among them, and for another timeout if one fails |
| **End every standby** | chosen: the fastest links win. It costs up to 35% more bytes in that round |
| Remember each member that was late, and select another beside it | not built: at 1% failures a round, a memory of ten rounds selects 10% more |
| Select as many more as the most members that were late in one of the last 8 rounds | built first. One round that met its timeout by 0.1 s added 8 uploads to a quorum of 24, and 19% of the bytes were stale |
| **One more for each member that has missed a timeout, and as many as substitutes had to send in two of the last 16 rounds** | chosen. A member that is only just late arrives before any substitute, and so adds nothing. Rounds in which most were late do not count, because more uploads would add to an overload |

**A wrong guess:** that the timeout alone should call them. At the reference on three stores with 1 Gbit/s, the stores' links were full at the timeout, the substitutes added to that, and 32 to 39% of the bytes were stale.
The call now waits while 2% of the quorum arrives in each tenth of the length, and up to twice the timeout while most updates are missing.

With 400 members in the state machine's tests, over 90% of the uploads are saved without failures, with 1% failing, and with a tenth falling silent. The last case needs substitutes in at most 2 of 50 rounds, the others in none.

## The timeout

The grace time existed because the plan knew no latency. Members now report their lead time with each view request, and the leader commits the median and the longest when one changes by a tenth.

| Option | Result |
| --- | --- |
| A controller on the quorum's lateness | not built: members aim at the target, so the lateness is never negative and the length could only grow |
| The duration of uploads as the replicas see it | not built: it omits the member's own work, which dominates on a loaded machine |
| A fixed floor of 2 s | not built: one silent member would slow every short round |
| **Reports, of which a minority's count up to 3 s or twice the median** | chosen |

With priority in every round, one silent member made each round of 0.1 s last its timeout of over 1 s, so after five timeouts it has priority only in every third.

A client that reports nothing gets 1 s.

**A wrong guess:** that a selected member should always send from its residual, because the round counts on it. In rounds shorter than the lead time the agent then sent before the trainer had its task,
and a run advanced four rounds for each delta. It now does so only with an unsent delta, after a miss, as a substitute, in a long step or on a slow link.

Applying that rule to a trainer with files, which waits for two misses, was tried and undone: after an empty round, the update from the residual took the round from a trainer that was only a second late.

## A late quorum

If most clients reported no lead time and all were late, the quorum was first come, first saved, against invariant 9. The state now records when each member's update arrived. If the fastest quorum
was late, the next timeout is its time, at most four timeouts, and twice that if most members report nothing.

| Option | Result |
| --- | --- |
| A coordinator measures the lead time of such a client, stale uploads included | not built: a trainer that stops at the close uploads nothing, and the median would also lengthen the round, in a loop |
| Double the last round's time in every third round | not built: it can stay out of phase with a late member's turns |
| The last round's time to its quorum | not built: a minority that makes the round call substitutes could double it again and again |
| **The quorum-th of the members' last arrival times, without substitutes** | chosen |

**The cost:** without reports, a silent member doubles a late quorum's round, because the state cannot tell it from a slow one. Two tests had asserted the opposite; their members now report a lead time.
