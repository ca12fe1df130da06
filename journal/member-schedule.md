# The member's side of scheduled rounds

**Problem.** Every member trained for `training_seconds` and then waited for the slowest link. In a real run of 16 members,
training took 0.66 of the time. The goal was 0.90 for the median member.

**Limit.** With a 12.5 MB delta and a 0.5 MB update, the 5 Mbit/s member sets a round of 81 s plus publication. The median
link, 27.5 Mbit/s, transfers for 3.8 s, and the quorum and the publication take about 1.6 s: 0.93. With a quarter of the
partitions per round, about 6 MB down and 1.6 MB up, it is 0.95. So the goal does not need training through the transfers.
That is the setting `overlap`; the load generator never counts such time.

`sparsemerge bench --rounds 4 --links 5-50 --training-seconds 60`, with 400 members, the generator and seven servers on
eight cores that other work also used:

| Workload | `training_fraction_median` | `turnaround_p99_seconds` less `slowest_transfer_seconds` |
| --- | --- | --- |
| No map, compression 300 | 0.889, 0.873, 0.874 | 0.4, 1.6, 0.9 |
| Map, compression 100 | 0.897 | 6.1 |

In the first row the median download took 5.1 to 5.8 s and not 3.6: 400 links together carry 1.4 GB/s of TLS.
In the second, a common target makes 640 MB of uploads end at one instant, and the quorum took 1.9 s in the median round and
5.0 s in the worst. Letting the members with reservations finish a second earlier might spread that work; it was not tried.
An earlier run of that workload gave 0.81 and 7.9 s; its period wrongly included the generator's work after the last round.

**The estimate** of the hand-over and of the upload is the median of the last five. The upload is timed as the request
less the time that the replica reports having kept it; the client's own "request written" event says only that the socket
buffer took the bytes. Before any upload it assumes 5 Mbit/s. An upload that the publication interrupts counts as twice its
duration, because a much slower uplink would otherwise never be measured.

**Readiness** has no call of its own: a trainer that asks for the run is preparing, and one that asks for a task is ready.
A trainer written for 0.1.0 is thereby ready at once.

**Wrong guess.** With rounds of 0.5 s under the race detector, one member missed 13 to 21 rounds in a row. I blamed the
planner's lack of a margin, and made a member give up an eighth of its training time after a missed reservation, doubling
with each. The misses remained: they were those of an unscheduled member with a fixed 0.49 s of training and a 0.08 s download,
against a reservation of 0.55 s. The workload now keeps such members within the schedule. The back-off stays, because
nothing else helps a member whose link or steps are slower than the run assumes. A 0.1.0 client has neither protection.

## The load of a whitened run

The generator now calls the agent's quantizer, and draws only the selection. A run with a coordinate map gets uniform
selection probabilities, equal magnitudes and a sign agreement of 0.56. Its deltas have an order-0 entropy of 1.10 bits per
parameter at 20 members and 1.16 at 200, where real training at 2.36M parameters downloads 0.93 and 1.17.
