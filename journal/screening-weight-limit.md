# A weight limit beside the suspension

This entry describes 0.3.0; [screening-by-loss-saved.md](screening-by-loss-saved.md) replaced its detectors.

**Problem.** With 10% hostile members, `steps` kept 0.911 (flip), 0.928 (noise), 0.947 (inflate) and 0.952 (wide-spike) of its improvement. The loss followed the
attackers' share of the capped weight: 3.7%, 12.1% and 8.0% in the three seeds, where noise cost 2.3%, 9.4% and 10.0%.

**Method.** Real clusters, with every saved update recorded and replayed. Unless noted, the model is pythia-14m with its vocabulary cut to 4,000 tokens, on 300 contracts.
The proxy for `steps` has 20 members, 24 x 64 tokens, 20 rounds and seed 2. **Each figure is one run**, and a limited attacker scoring above an absent one suggests an error of about 0.01.

| Share of the improvement (0.772) | flip | noise | inflate | wide-spike |
| --- | --- | --- | --- | --- |
| The two members are absent | 0.987 | 0.987 | 0.987 | 0.987 |
| Rules of 0.2.0 | 0.934 | 0.936 | | |
| Weight limit, first update counts twice, suspension in the open round (not measured apart) | 0.965 | 0.994 | 0.944 (no rule fired) | |
| The same with round 1's bounds at 1 in place of 4 times the estimate (not part of this change) | | | 0.955 | |
| The third row with the limit for oversized updates | | | 0.998 | 0.982 |

So missing data costs about 1 point. Noise cost 5 more by keeping its weight, and inflation 4. Flippers were merged in 7 of the first 19 rounds, because the next round opens before the
last is screened and each return started anew; all but the first cost 3 points. The first costs about 2: round 1's wide bounds gave attackers 3 to 5 times the honest norm.

## Options

| Option | Result |
| --- | --- |
| Suspend for no agreement | A private member with a batch of 3 to 32 scores -1.0 to 0.7 standard errors, as noise does, where the others score 4 to 9. No rule can tell them apart. |
| Exempt members that declare privacy | Anyone can declare it. |
| A growing probation | A wrongly suspended member would not be saved once in 10 rounds. |
| Screen before publishing | Adds up to 2 s to every round at full size. Not built; a limit therefore starts one round late. |
| **Limit the weight to a tenth of the median** | Chosen. The member is still saved and screened. With a batch of 256 at epsilon 8 (noise as for 50,000 contracts), a private member kept its weight, and one that also flipped was suspended in round 1. |

The limit is a sequential likelihood-ratio test of random signs against 0.7 of the round's median agreement, so rounds with little signal give no evidence. Members with skewed labels
have no mean agreement at times, but large pairwise z-scores of both signs, which exempt them. Recovery is slow: two slow members that flipped once were still limited 7 saved updates
after their return (sums 6.8 and 8.3, from 12; the limit ends at 6).

**One round is enough only for a first update.** Later, honest light members scored down to -5.4 where the median was 7.1, apparently when they take back a level that overshot.

**Repetition** was expected to expose inflation and spikes. The net share of entries that repeat the previous update is 0.19 to 0.85 for inflation, but up to 0.19 for honest
members, and with a partition period the earlier update may not be retained. Spikes are therefore recognized by their shape, and inflation by its signed norm. An agent that signs
an ordinary norm evades that, and costs what the third row shows. The same rule limited one of the two `wide-spike` members. A light member's spike has only levels of 1 and is not suspended.

## Honest members

| Run | Honest suspended | Honest limited (by replay) |
| --- | --- | --- |
| 20 members: the proxy, and distilgpt2 by replay | 0, 0 | 0, 0 |
| Classification, distilbert, 50 members, 24 rounds, by replay | 0 | 0 |
| 60 members, 6 flip from round 1 (all caught in it) or 9 (all in rounds 10 to 13, two seeds) | 0 | 0 |
| 400 members, 15 rounds; 112 share 2,000 tokens and are stopped in rounds 2 to 8 | 0 of 388 | 0 |
| 100 members, **36 rounds**; 28 such members | **27** | |
| The same with the cohort rule | 0 | 27, from round 19 |
| The same, but the cohort shares 19,000 tokens | 0 | 0 |

The short runs misled. Once the model has fitted a cohort's text, the cohort and the others undo each other's updates, and the opposition rule of 0.2.0 fires. Such members have a sign
correlation of about 0.85 with their closest peer, and late flippers at most 0.26. Exempting them would exempt any two colluders, so their opposition limits the weight. That lowers the
honest cohort's influence too; the run's improvement was 0.808, against 0.813 with the suspensions. The rule of 0.1.0, replayed on the run of 400, suspended nobody, so its failure is still not reproduced.
