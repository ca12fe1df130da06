# Screening in small rosters and long runs

**Problem.** With [the first rules](screening-by-loss-saved.md), one sign flipper among five left 0.84 of the improvement, against a goal of 0.90.
Synthetic scores with an autocorrelation of 0.5 suspended 7% of honest members, against a limit of 1%.

## Where the improvement goes

The case is `quick members=5 duration-seconds=1400 seed=3`, the worst seed: its flipper has 25% of the compute and 36% of the contracts, sorted by type.
An oracle runs `member suspend` after a given round. Each row is one run, and the choices were made on the validation split.

| The flipper | Validation | Test |
| --- | --- | --- |
| Is absent from round 1 | 0.80 | 0.76 |
| Is removed for good after round 3 | 0.78 | 0.76 |
| Is removed for good after round 10, where the first rules suspend it | 0.74 | 0.72 |
| Also returns at a tenth of the weight: the first rules | 0.65 | 0.60 |
| Is suspended in round 6, and returns alike | 0.67 | 0.63 |
| **Is suspended in round 5, and returns at a hundredth after its second suspension** | 0.77 | 0.73 |

Its missing work costs 0.20, its returns 0.09, and the rounds before detection 0.06. The suspension itself changes little: the quorum stays 3, `scale` is 1 in
every round, and a delta is 5% larger, so 161 rounds fit instead of 165. With two flippers of five in seed 1, their absence leaves 0.90 on the test split, and the first rules 0.72.

**A wrong guess** was that detection mattered most. The flipper returned for 30 updates, because each suspension reset its evidence to 11 of 12.
That reset is deleted, and evidence above 12 divides the weight by ten again.

| Option for the returns | Result |
| --- | --- |
| A longer suspension | Not built: a wrongly suspended member must be saved once in 10 rounds. |
| A hundredth from the first limit | Not built: about 270 entries show no agreement, so an honest member would not recover. |
| A further tenth for each suspension | Not built: without entries there is no evidence, so the member stays in the roster and takes quorum slots. |

Two changes shorten the detection. A member that is saved in every round was often the only one with a cosine, and so its own median; keeping the others' last
cosines limits it in round 7 instead of suspending it in round 10. Adding the repetition to the opposition suspends it in round 5 or 6. Added linearly, its noise raised
the synthetic false alarms from 0.8% to 1.3%, so it is squared. A repetition allowance that starts near 0 was as fast, but limited up to 8% of honest members in the replay below.

[The final figures](screening-without-suspensions.md#attacks) are of commit `4fdcad4`, with later step sizes. With the step sizes of this entry, the test split's means were 0.88 for
one of five (ceiling 0.93) and 0.78 for two (0.87). Flippers are still suspended only in rounds 5 to 12 among five. The rows with `attack=absent` are the oracle's, which is not in the
simulator: it runs `attack=empty`, and `member suspend` after the attackers' first submission.

## Which correlation is realistic

There are 19 recordings of honest runs, with 5 to 100 members and 58 to 593 rounds; in five of them some members hold Python source.
Pooled over members, the autocorrelation of the agreement is 0.2 to 0.8, and in large rosters hardly falls over 8 updates. Most of it is therefore a **persistent offset** of each member.
For the quarter of the members with the lowest agreement, after round 20:

| Roster | Autocorrelation within a member | Standard deviation | Lowest mean agreement, beside the median member's |
| --- | --- | --- | --- |
| 16 to 100 | 0 to 0.4 | 0.7 to 1.5 | -0.3 beside 1.8; -1.35 beside 1.0; -2.0 beside -0.4 |
| 5, with a mean below 3 | 0.1 to 0.6 | 0.9 to 1.5 | 0.1 beside 1.5 |

A limit that grows with the logarithm of the update count does not bound the risk of an offset above the allowance. The allowance is now 1.1 + 0.07 log2(1 + updates) instead of 0.75.

| Members suspended or limited in 5,000 rounds | First rules | Now |
| --- | --- | --- |
| Each recorded member's scores after round 20, resampled in blocks of 15; worst recording, 400 trials | 1 trial | 1 trial |
| Synthetic, 2,000 members: mean 0 beside 3, autocorrelation 0.5 | 7.1% | 0.9% |
| The same with -1.35 beside 1, autocorrelation 0.2 | 95% | 0.05% |

In the last row the offset starts after 12 updates for the present rules, and at once for the first; in the recordings it takes more than 20 rounds. Present from the first update, it still gives about 2%.
A constant allowance of 1.5 gives 0.7% there, but never caught the last of ten `bounded-flip` members. The present one catches it in round 14 instead of 6, and half of them in round 3 as before.
No real run had thousands of rounds.

**Members with another optimum.** No recording had converged. In a quadratic task with feedback from the merged updates, the first rules suspended 1 of 5 and 4 of 16
such members by round 19, in each of three seeds: at the joint optimum they oppose all others, who agree with each other. There the updates sum to 0, so every member's
*mean* agreement is at most 0. Requiring a positive one suspends nobody. It cannot apply to a member's first 12 updates, because two flippers of five also cancel the mean.
The mean alone, without the median, raised the largest recorded honest sum from 0.37 to 0.55.

## One median function

The lower median between members changed the largest honest sums little. Between a member's peers it suspended an honest member of five (sum 1.6).
The member now counts as one more agreeing peer, which makes the lower median equal to the earlier upper one.

## The tests

The unit tests ran one seed, used independent scores for the 1% limit, and had lost the honest cohort that opposes the others. One assertion on the reason's text could not fail.
The documented update counts, allowances and change of the sample had no test. Testing the documented coalitions showed that neither version of the rules stops 9 of 30 or 4 of 9.
A second seed showed that chance agreement delayed the limit of inflated noise to round 16, so the exemption now needs an agreement of at least 1.5.
