# Attacks while members work in shifts

**Question.** Does each attack keep 0.97 of the improvement while a third of the honest members are in shifts? [docs/screening.md](../docs/screening.md#results) has the figures and the command.
The members in shifts leave after round 1, so that they miss the rounds in which an opposition shows best.

## On CUAD

The machine with 32 cores did not have `legal.jsonl`, so all eight attacks ran on CUAD, once with the earlier rules (*before*) and once with
[confirmed oppositions](bug-minority-of-the-run-limits-honest-members.md) and [limits that end](bug-honest-limit-never-ends.md). These are test losses; the initial one is 4.279.

| | None | `flip` | `bounded-flip` | `inflate` | `noise` | `spike` | `wide-spike` | `empty` | `deflate` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 3.5895 | 3.6001 | 3.6044 | 3.6010 | 3.6001 | 3.5995 | 3.5993 | 3.6031 | 3.5998 |
| After | 3.5934 | 3.6002 | 3.6039 | 3.6008 | 3.6004 | 3.6007 | 3.5958 | 3.6013 | 3.6008 |

The lowest share was 0.978 before and 0.985 after. That is no gain: the two runs without attackers differ by as much. Against the better of them, every attack keeps at least 0.978.

## `bounded-flip` misses the goal (open)

On `legal.jsonl` it kept 0.939 on the test split and 0.962 on the validation split. Seven flippers were limited in rounds 6 to 25, and three never.
Three of the seven were [released](bug-honest-limit-never-ends.md) in rounds 148 to 177. The validation loss was already 0.020 nats behind in round 150, and 0.021 at the end.

**Cause.** A recording of the same case's first 100 rounds, with the earlier rules, limited eight. The other two had mean agreements of -1.1 to -1.8, where the median member had 1.5, and the allowance rises from 1.3 to 1.5.
They are slow members, at 0.27 and 0.47 of the highest speed, so noise is most of their deltas. That probably also explains the one that [escaped without shifts](screening-without-suspensions.md#with-the-annealed-change).

| Option | Result |
| --- | --- |
| A lower allowance | Not built: at 0.75, [95% of persistently opposed honest members](screening-small-rosters.md#which-correlation-is-realistic) were limited. A recorded honest member had -1.35 beside 1.0, which is more opposed than these flippers |
| Judge the mean of a member's first updates | Computed from the recording, and not built. Over 24 updates the two had means of -1.34 and -1.01. A threshold of 1.25 catches one, and 1% of the persistently opposed honest members; a threshold of 1 catches both, and 9.5% |

No honest member may be limited for the sake of this goal, so the allowance is unchanged. `TestASlowFlipperIsLimited` is an expected failure.

### The miss repeats

These runs are of commit `47cbcbd9`, with seed 1 again, one each, on a loaded machine (`research/results/screening/attacks-in-shifts-repeated.jsonl`). No other seed was run, so they separate only the noise between runs from the miss.

| Attack | Test loss | Validation loss | Shares |
| --- | --- | --- | --- |
| None, in shifts | 3.6799 | 3.7412 |  |
| `bounded-flip`, in shifts | 3.7016 | 3.7604 | 0.957 and 0.964 |
| `spike`, in shifts | 3.6833 | 3.7490 | 0.993 and 0.985 |
| `wide-spike`, in shifts | 3.6858 | 3.7487 | 0.988 and 0.986 |
| `empty`, in shifts | 3.6883 | 3.7509 | 0.983 and 0.982 |
| None, without shifts | 3.6685 | 3.7305 |  |
| `bounded-flip`, without shifts | 3.6831 | 3.7382 | 0.972 and 0.986 |

In shifts, seven flippers were again limited, in rounds 9 to 37. The other three have 0.27, 0.28 and 0.47 of the highest speed. Without shifts, nine were limited by round 15 and the tenth later, but five had been released by the end.
`empty` shows that the hostile members' missing work alone costs about 0.017, over half of the goal's margin.

**Wrong guess:** that shifts delay the limits because too few members confirm an opposition. In a further recording of 35 rounds, at most three early updates of each flipper were unconfirmed.
The four that had no limit by then had mean agreements of -0.7 to -1.5, near or within the allowance, where the median member had 1.4 to 1.5.
The lowest honest mean was 0.4, so a lower allowance would help this run. It would limit the honest members with other data above, and was again not built.

## Repetition while half of the members are away

Missing members raise the allowance for a repetition. In the fixture, two members with inflated noise among ten senders were limited in rounds 7 to 13, and in rounds 16 to 25 with ten more members away (five seeds).

## Repeated data

`quick data=cuad-2400.jsonl duration-seconds=2200 members=20 seed=1 size-spread=40`, without shifts, one run each: with two `bounded-flip` members it kept 0.990 on the test split and 0.979 on the validation split.
Both were limited, and no honest member.
