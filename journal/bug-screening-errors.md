# Screening suspends honest members, and releases them slowly

**Found by** the developers of screening, in simulated runs. Both bugs are open.

**Cause.** The scores of honest and hostile members overlap, and an update with a hundredth of the weight has too few entries to show an agreement.

**Failed attempt: a larger allowance for opposition.** It is 1.1 now, and 0.9% of 2,000 members with unrelated data are suspended or limited in 5,000 rounds.

| Allowance | Of those members | Sign flipper cases, of 60, that fail their test | The member that opposes from the start |
| --- | --- | --- | --- |
| 1.6 | 1 | 22 | suspended in round 3 |
| 2.2 | 0 | 38 | suspended in round 3 |

No rule on the updates alone spares that last member: it sends what a sign flipper with other data would send.

**Failed attempt: a cap on the evidence.** One of 12 members sends inflated noise for 40 rounds of 130. Each cell has three seeds.

| Cap | Its last suspension | Its last limited round | Rounds that a lone flipper of five gains between its suspensions |
| --- | --- | --- | --- |
| None | 117, 68, 130 | 130, 106, 130 | 8, 3, 0 |
| 13 | 117, 68, 130 | 130, 106, 130 | 2, 3, 2 |
| 12.01, just above the suspension limit | 53, 59, 90 | 90, 94, 130 | 34, 18, 34 |

The low cap passes the existing tests, but the member still needs 50 rounds or more, and the flipper returns at a tenth of the weight. Such returns
[cost 0.09 of the improvement](screening-small-rosters.md#where-the-improvement-goes) in the worst seed, so the cap was not kept.

**Tests.** `internal/learning/screening/known_bugs_test.go`, all expected to fail.
