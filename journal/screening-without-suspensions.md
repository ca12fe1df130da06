# Screening without suspensions

This replaces the suspension of [screening-by-loss-saved.md](screening-by-loss-saved.md) and [screening-small-rosters.md](screening-small-rosters.md). Their detectors are unchanged.

**Problem.** After each suspension the agent discarded its residual, also an honest one. Evidence had no maximum, so a long attack cost up to 100 rounds of further
suspensions. Two exemptions from weight limits kept rounds from stalling, and let a minority use its full weight whenever honest members were few.

## The weight

The *fixture* is that of the unit tests: 16,384 parameters, so an update at a hundredth of the weight has 20 entries. The *recording* is one run of
`quick members=30 hostile=0.134 attack=bounded-flip`, whose attackers were made honest from round 16. Both sums of evidence became one, capped at 12.

| Option | Result |
| --- | --- |
| The divisor rises geometrically from 10 at a sum of 6 to 100 at 12 | Fixture: chance ended the limit of one of two flippers among five in round 10, and it was never caught again |
| A new limit starts at 9 | The same in round 26. `bounded-flip` on `quick` kept 0.988 (one run of 1,520 s, against the control of an earlier commit) |
| Only the lesser of the median and the mean agreement ends a limit | It held those flippers, but recovery from a 40-round attack took 92 to over 120 rounds instead of 32 to 54 |
| **Limited members are no reference for anyone** | Needed once they stay in the roster. With it, and the fixture corrected as below, the mean is unnecessary |
| All of that, in the recording | **None of three limited members had recovered 79 rounds after the attack.** At a fortieth of the weight their agreement was 0.1 ± 0.5, where the median member had 1.5 |
| A credit for a negative repetition, which can end a limit | Fixture: flippers among 4 or 5 were released in 8 of 9 runs, and two of five for good |
| **A tenth up to 9, a hundredth at 12, and the credit only above 9** | Chosen. The fixture's flippers stay limited, and recovery from a 40-round attack takes under 50 rounds |
| Every limit starts at 9, and ends at 6 | With real agents, a member that had sent spikes was limited again or still at version 20 in 3 of 4 runs |
| **Only an opposition starts at 9, and a limit that ends leaves 3** | 6 of 6 such runs pass. An early flipper had its weight at version 9 or 10 in 11 of 12 runs, and at 48 in one |

**Wrong guesses.** The first was that a cap alone makes recovery quick. A thin update carries too little evidence, and the fixture hid that, because its members
agree far more than real ones. The second was that the missed second flipper of five showed a flaw of the scorer. The fixture let a limited member fill one of three slots,
so two members never met; the state machine waits for three updates of full weight.

A light member's levels overshoot, and it takes them back after its weight has risen. For about ten updates its agreement is then 0 or negative, which is why a limit needs
the margin at its end. A tenth can still outlast a run whose updates agree weakly. The recording was not repeated with the final rules.

## Rounds that need a limited member

Only saved updates are screened, and a limited update conceals no other, so it cannot count towards `minimum_updates`. Nothing distinguishes three honest members
and a wrongly limited one from three and an attacker.

| Option | |
| --- | --- |
| Close such rounds empty, and nothing else | Not built: six members of which two have left and one is limited would stall for good |
| Count limited updates at their low weight | Not built: two of them beside two others show one member's update to the other |
| Screen the pending updates of empty rounds | Not built: residuals do not drain in such rounds, so every member repeats itself |
| Let evidence decay with time | Not built: a limited minority would train the model alone while the others are away |
| **An empty round with updates of most of the roster ends the limits that it lacked** | Chosen. It is an ordinary, audited end of a limit, and the next update with evidence renews it |

The first version counted every sender without a limit as sufficient. Three members that sent empty updates then kept a needed member limited, while the step was refined in vain.
Ending limits at once would release attackers in any round whose step is too coarse, so that case first tries two finer steps.

## Attacks

[docs/screening.md](../docs/screening.md#results) has the table. Its nine runs are of one commit, `ebcb40b`. Each took about 40 core-minutes, so it has one seed and a shorter
duration than before. On the validation split the shares are 0.982 to 0.998. The longest streak of misses of an honest
member was 3 to 5, and 2 without attackers; the machine was heavily overloaded, and the cause was not examined.

With suspensions, three seeds of 1,520 s had left 0.987 (`bounded-flip`), 0.992 (`flip`), 0.992 (`inflate`) and 0.991 (`noise`). Small rosters were measured only with those rules, for 1,400 s
(`research/results/screening/small-rosters.jsonl`). The ceiling is the same run with the attackers suspended by the operator in round 1.

| `flip` members | Mean share | Seeds 1 to 3 | Mean ceiling | Seeds 1 to 3 |
| --- | --- | --- | --- | --- |
| 1 of 5 | 0.891 | 1.002, 0.973, 0.698 | 0.902 | 0.987, 0.985, 0.734 |
| 1 of 4 | 0.864 | 0.913, 0.776, 0.904 | 0.886 | 0.933, 0.798, 0.927 |
| 2 of 5 | 0.777 | 0.804, 0.876, 0.651 | 0.843 | 0.876, 0.938, 0.713 |

## With the annealed change

The step sizes of [delay-limits-the-step.md](delay-limits-the-step.md) had only been attacked with 3 of 30 members in 53 rounds, where `flip`, `bounded-flip` and `inflate` kept 0.96.
These runs are `quick` with 10 of 100, seed 1, about 1,220 s and 192 rounds, one each. Shares are of the improvement without attackers on the same code.
*Released* is `2447142d`. *Finer* is a later commit with a finer preconditioner, which was then reverted; its control had a test loss of 3.6732. `research/results/screening/` has the rows.

| Attack | Map | Test | Validation | Attackers limited | From round, to round |
| --- | --- | --- | --- | --- | --- |
| `flip` | Released | 0.983 | 0.982 | 10 | 4 to 15 |
| `bounded-flip` | Released | 0.981 | 0.984 | 9 | 4 to 13 |
| `inflate` | Released | 0.984 | 0.990 | 10 | 11 to 33 |
| `noise` | Released | 0.985 | 0.989 | 10 | 10 to 16 |
| `empty` | Released | 0.983 | 0.986 | 0 | |
| `bounded-flip` | Finer | 0.979 | 0.993 | 9 | 5 to 21 |
| `spike` | Finer | 0.984 | 0.997 | 10 | 11 to 16 |
| `wide-spike` | Finer | 0.991 | 0.997 | 10 | 8 to 17 |
| `deflate` | Finer | 0.988 | 0.995 | 0 | |

No honest member was limited or lost a residual. Two runs without attackers differed by 0.003 of the improvement.

**No rule was changed.** `empty` only withholds a tenth of the training, and the active attacks cost about as much. The guess that limits start too late was wrong for this length:
`inflate` was 0.045 nats behind in round 50 and 0.006 at the end. A run of 53 rounds has no time to recover, which probably explains its 0.96. One `bounded-flip` member was never limited in either run; the cause was not examined.

The sign comparison was rewritten with bitmaps after these runs. With it, `flip` was run for its first 22 rounds, and the ten limits again started in rounds 4 to 15.
