# The run at full size

No earlier run had hundreds of real trainers, a full-size adapter and slow links together. 400 machines were affordable
once, for 45 minutes, so the run was rehearsed with 16 and 64. docs/full-size-run.md has the method and the results.
Rank 64 gives 34.7M parameters, so rank 66 was used. Batch 1 keeps the slowest member's step at 16 s.

## What the rehearsals found

| Run | Finding | Change |
| --- | --- | --- |
| 16 members, `ab2a50a` | Version 1 was worse than the base model: 2.672 against 2.653 | The first round's change is limited. With 64 members version 1 had 2.488; other changes were included |
| | Members with a third of a core stopped 20 to 27 s early, because three probe passes were always reserved | Only due probes are reserved, and slow members probe 2 versions in 8 |
| | The slowest member was saved in 0 of 5 rounds: it evaluated after each late hand-over, and so started late again | A late member skips most evaluations. At 400, no quarter-core member was saved fewer than 11 times |
| | Step-size control scaled two hostile members' changes to 0, and their trainers exited with an error about the optimizer | A change is never scaled to 0. Hostile trainers start from the version, not from their amplified residual |
| | A fixed duty cycle of 0.25 gave 0.17 of a core on a machine with steal time | The driver throttles by measured processor time |
| 64 members, stopped after 3 rounds | Round 1 had not opened after 145 s, long after most members were ready | It opens one training time after a quorum is ready. The 400-member run does not have this change |

## The loss rises after version 14

Versions 14 to 20 have 2.275, 2.291, 2.305, 2.338, 2.335, 2.339 and 2.332. It is not noise: 48 of 51 contracts are worse at
version 19 than at 14, with a standard error of 0.007. The run did not pause itself.

- The first guess was the four colluding `wide-spike` members. They had been suspended, their coordinates moved by 0.0044
  against an RMS of 0.0144, and version 20 without that shift has 2.331 in bfloat16. The guess was wrong.
- The gain was 9.63 in every round but one, so the false reports did not steer it.
- Honest members trained on 16.7M tokens of about 5M distinct ones. Members with a whole core made about 8 passes, and their
  training loss fell to 0.8, far below the version's, so their residuals probably held memorized text.
- On windows of 51 training contracts, versions 10, 14, 17 and 20 have 2.121, 2.070, 2.090 and 2.066. The gap to the held-out
  loss grows from 0.17 to 0.27, as in overfitting, but overfitting alone would not raise the training loss at version 17.
- Annealing began in round 12, and the suspended members returned in rounds 11 to 14. Two `flip` members were not suspended
  again and were saved five more times each. Neither effect was isolated.

## Turnaround

0.1.0's load generator had a p99 of 35 to 38 s with 40 ms round trips, with median downloads of 14 to 16 s through one
generator machine. With one machine per member, the median download is 3.1 s at 50 Mbit/s and 11.3 s at 5, which is 1.7 s
above the link's time. That symptom is gone, which agrees with the guess that the generator's tunnel was the limit; the
delta is also half as large, so this does not prove it. The p99 is still 32.7 s for another reason: a mean of 15 s passes
between the quorum-th last step and the publication, in probes, uploads and reservations for slow members.

A first version of the report counted from the last saved hand-over, and gave a p99 of 19.8 s for rounds 1 to 7. It hid those
seconds, so the report uses the load generator's definition.

While 400 members fetched the map and version 0, each coordinator used 2.3 to 2.5 cores, in one sample.

## The comparison

A first run of 0.1.0 took 494 s with the fixed duty cycle, and is not counted. The other runs overlap the evaluation of the
previous one, which ran on the servers' machine at the lowest priority.
