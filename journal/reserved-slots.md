# Enforcing the submission order

**Problem.** The [first design](submission-order.md) was advisory, trusted reported cycle times, and awaited a member only after 1, 2, 4 … misses.
An independent client showed all three choices to be wrong. With 65% ignoring the advice, the slow members' share fell
to 0.07. Two false cycle times made rounds 1.7 to 4.5 times longer. A member back from an outage missed 45 more rounds.

| Option | Result |
| --- | --- |
| Admit nobody until all awaited members are saved | not built: the last 20% of the roster would be replicated after the slowest member, on the critical path |
| Admit nobody before the target time | not built: lockstep runs would wait, and a full quorum would not close the round |
| **Reserve one slot for each awaited member** | chosen; free slots fill while the slow members still train |
| Carry a short round's unused time over to the next | not built: a minority could then hold one round for two cycles |

The limit is 110% of a cycle that only the settings and the delta's size determine. Contact is replicated when it
changes: the leader polls the replicas for absences, and the replica that sees a return commits it at once, because
members that upload immediately close dozens of rounds between two polls.

**A wrong guess.** Reserving only after a miss should give slow members every second round. It does not if a client
keeps training after its round closes: a round that ends at once leaves it a whole cycle behind, and each later round
returns only the slack. A member whose reservation once expired now keeps one while it is below the average.

Twenty members on real processes for 40 rounds, one run each. Thirteen upload at once and seven never stop training
early. Cells are the seven's share of the saved updates (0.35 is fair) and the longest streak of misses.

| Slow members' time, of a 0.5 s cycle | Advisory | After a miss only | Also while below the average |
| --- | --- | --- | --- |
| 30% | 0.00, 40 | 0.29, 1 | 0.29, 1 |
| 70% | 0.00, 40 | 0.29, 2 (0.17 in a run of 20 rounds) | 0.35, 2 |
| 90% | 0.00, 40 | 0.28, 3 | 0.35, 4 |
| 100% | 0.00, 40 | 0.27, 4 | 0.33, 7 |

The addition improves the share and not the streak. Such a client that needs the whole cycle regains 10% per round, so
its streak can reach 10; the released trainer stops when its round closes.

**Held uploads.** A retryable refusal alone makes released clients resend the payload every 200 ms. The replica instead
keeps the validated upload and submits it again at each change, if the client asked for heartbeats.

**Preparation.** Waiting for a first ready member before round 1 was rejected: released scripts wait for `running` after
`run create`, before they start any member. Round 1 waits only for members that say that they are preparing.

**What it does not stop.** One member that stays in contact and never uploads makes every round 10% longer.

## When the quorum itself is late

A fixed expiry made the quorum first come whenever the servers or most members were slower than the settings: streaks
reached 16 and 18 in the long runs, and an independent client saw 27 for real agents at `training_seconds = 0.05`.

| Option | Result |
| --- | --- |
| Expire at 110% of the quorum's arrival time | not built: at a 4x spread of compute, the slowest member arrives at 143% |
| Expire once no update has arrived for a while | not built: an early quarter of the members would end the wait for all the others |
| **Count held updates, and let awaited members be twice as late as the quorum** | chosen; a punctual quorum is unaffected |
| At least 1 s for every reservation | not built: a silent member would slow each 0.05 s round 20 times |
| **At least 1 s for a member's 7th to 9th unused reservation** | chosen for a slow minority beside a punctual quorum |

The cost: while the quorum is late, a member that never uploads doubles that lateness. A minority that is slower than the
settings and than 1 s, beside a punctual quorum, is still not saved; waiting for it would break the 10% bound.

Longest streak in the long runs of `docs/guarantees.md`, with and without faults: 16 and 18 before; 5 and 7 afterwards on a heavily
overloaded machine, where 7 fault-free rounds also closed empty; and 4 and 2 on a less loaded one. The extension alone took a run of 150
rounds from 13 to 1. A client that trains on for a whole cycle after its round has closed still missed 10 rounds in an independent check.

## One extension in three rounds

Both exceptions above were open to a minority in every round: one silent member doubled a late quorum's lateness, and three that fell
silent one after another made every short round last 1 s.

| Option | Result |
| --- | --- |
| No exception | not built: it is the fixed expiry above, with streaks of 16 to 27. A slow honest member and one that delays on purpose send the same messages, so a rule that saves the first waits for the second |
| Extend only for members that used their last extension | not built: a member that uploads at the last moment keeps it |
| Extend every fifth round to 150% of the quorum's time, which is 10% on average | not built: an overloaded server spreads the arrivals evenly, and the last comes at 167% |
| Extend every fourth round | a streak of 7 in 150 overloaded rounds, against 4 before; one more missed extension would make it 11 |
| **Extend every third trained round, if an awaited member's last reservation expired** | chosen: members cannot change the period, and each has two or three such rounds before its tenth miss |

In the state machine's tests, with a cycle of 60 s and the quorum at 100 s, three silent members make the mean round 111 s long in place
of 134. When all members need 2 to 4 cycles, the longest streak is still 2. A member beyond these limits is reported
after five expired reservations; the agent's own backoff needs four.

**A wrong guess:** that an extended round could simply expire after at least 1 s. The quorum's lateness then counted from that second, so the extension
was shorter than before, and two real agents among 400 members on 2 cores missed 11 rounds. The load generator's streak omits agents, and showed 5. The
difference to 1 s is now added to the doubled lateness. In one run of 150 rounds each, the longest streak is 5 for agents and 4 for simulated members,
against 3 and 3 with an extension in every round. The mean round took 3.0 against 1.7 s, on cores whose other load varied, so no gain in time is shown there.

## A client that trains on after its round has closed

0.1.0's protocol allowed that, and such a client regains only the slack of each reservation.

| Option | Flaw |
| --- | --- |
| A minimum length of rounds | a full quorum would not close the round |
| A reservation of two cycles | breaks the 10% bound |
| Hide the open round from its view | a client that polls while it trains would drop a punctual update |
| **After two expired reservations, defer its `stale` receipt until the next round opens** | chosen; it does not reach a client that never uploads a late update, which is reported instead |

With 2.9 s of training in a cycle of 3 s, beside a quorum that uploads at once, the client is first saved in round 5 in place of round 8.

## A member that returns while a version is committed

The leader plans the next round before it proposes the version. A return that committed in between got no reservation until the
round after. The test of a returning member failed once in CI for this reason, and in 1 of 64 runs with eight copies on two cores.
**A wrong guess:** that the test read the version before its poll had arrived. The poll returns only after the return is committed.

| Option | Flaw |
| --- | --- |
| Discard the plan when a member has returned, as after a change of settings | members that keep leaving and returning could prevent every opening |
| Record an ordered list of candidates, which the state machine filters and truncates | exact, but moves policy into the state machine and needs a new field |
| **Plan the remaining slots for absent members; the opening already drops the slots of absent members** | chosen; if more members are behind than the quorum has slots, such a return can still wait one more round |

## A pipelined trainer with long steps

With 100 real trainers, nearly every round lasted until the expiry: 13.3 s for a plan of 11.9 s. The slowest members had let a reservation
expire during their first step and stayed below the average, so they were awaited even right after a save. They had no new delta then, and sent nothing.

| Option | Result |
| --- | --- |
| Show the reservation in the view, so that the agent sends from its residual | not built: about half of the members are below the average, so a run could reach its quorum while nobody trains |
| **Await a member that reports its step time only after a miss** | chosen: a median of 12.4 s, in one run. The slowest quarter is saved in 0.50 of the rounds instead of 0.58 |

## Round 1 without trainers

It opened at once, so its target time had passed or nearly passed when the trainers arrived, and every ten minutes published an empty
version. Staying in `waiting` would block released scripts, as above. The round therefore opens, but its clock starts with the first ready
member, and it has no common target.
