# A round length that sets itself, and runs with a duration

**Problem.** A fixed 60 s of training left the links idle, although progress depends more on the number of versions than on the steps
between them. With a varying length, an operator can no longer turn a time into a number of rounds.

| Source of the length | Result |
| --- | --- |
| The members' measured transfer times | not built: one report could not be checked, and [false cycle times](reserved-slots.md) once made rounds 4.5 times longer |
| The arrival time of the last quorum | not built: members upload at the target time, so the length could only grow |
| **Byte counts at `slowest_link_mbit`, plus 1 s; at least the roster's median step** | chosen |

The step time shares four bytes of the signed header with the divergence, as two bfloat16, so the header keeps its size. A round is no
longer at least twice its download: a catch-up still completes at any share below 1.

| What a round adds to the duration | Result |
| --- | --- |
| Its last committed tick | not built: ticks are a second apart, so rounds below a second would never end the run |
| The longer of its planned and its measured time | the first plan, for simulations. It is wrong both ways: a simulated round of 20 s can take 300 s, and a round with `local_steps` can take 1 s of 60 |
| **Its measured time; with `planned_clock` its planned length** | chosen |

The number of remaining rounds uses the median of the last eight rounds and the plan. A mean would end a short run early after one slow first round.

## Limits that count rounds

Calculated for 400 members and 40M parameters, with rounds of 15 s in place of 73 s.

| Limit | At 15 s | Decision |
| --- | --- | --- |
| `version_retention`, 20 | 5 minutes | kept: it is a limit in bytes, and 25 deltas are as large as the weights |
| `checkpoint_interval`, 10 | 1 MB/s on each coordinator, beside 26 MB/s of updates | kept |
| `payload_retention`, 3 | 45 s | kept, at 384 MB a round. `evidence` now fetches the updates before the manifests of the whole run |
| Suspension, 7 versions | 105 s | kept: inclusion is promised in rounds. The weight limit outlasts it |
| Regression pause, 3 evaluated versions | 45 s or more | kept: the noise is per version |
| 32 state marks, 10 key rotations and 8 logged refusals per member and version | one hostile member can add 5 times as many audit records a day | kept: an honest member needs them per round |
| Manifests, 110 bytes per saved update | 150 MB a day, and 0.4 MB in each snapshot | kept |

## Rounds that wait for their quorum

With 4 of 8 trainers stopped, one round waited for its deadline, and a run showed "11m22s of 3m0s trained".

| Option | |
| --- | --- |
| Count at most three times the planned or the recent length | Built first. It also undercounted the first rounds of a run whose steps are slower than planned: 36 s of 47 s |
| Count every round at its planned length | Not built: a run with slow steps or servers would outlast its duration many times |
| **A round that closes at its deadline counts its planned length, and time after 110% of it counts only with a quorum in contact** | Chosen. The second rule covers a member that returns shortly before the deadline |

Such a run now trains for its duration, but takes one deadline for each remaining round.

## Steps that outlast a blocking round

An [earlier attempt](bugs-rounds.md#a-trainer-whose-step-exceeds-a-blocking-round-is-never-saved) took an update from the residual after two missed rounds, which punctual members also miss at a low quorum. The agent now does so only
after an expired reservation, and only while its trainer has a task, so no punctual or idle trainer loses one. In one private run of 20 rounds planned at 1 s, with real trainers,
a member with steps of 5 s delivered 5 deltas and was saved 8 times, and its privacy ledger stayed valid.
