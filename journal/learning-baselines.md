# Tuning the dense baselines

This entry describes 0.1.0, and `research/` as of `5e530a3`. [whitened-coordinates.md](whitened-coordinates.md) has the later recipe.

**Problem.** A weak baseline makes any ratio look good. The first try (learning rate 1e-3, server step 3) reached
3.525 in the vectorized simulation, against which the sparse arm would have scored 1.3. Tuned, it reaches 3.390.

**The wrong guess** was that dense averaging wants the sparse arm's learning rate and a large server step. It oscillates
or diverges above a step of about 2.5 at every learning rate tried, even after four warm-up rounds, so its progress has to come from a
learning rate four times as high. Sparse updates tolerate a gain of 21 because only part of each delta is sent.

Vectorized simulation, distilgpt2, 200 members, as (learning rate, step): (1e-3, 3) 3.525; (1e-3, 6) diverged; (3e-3, 2)
3.450; (3e-3, 2.8) 3.429; (6e-3, 2) 3.401; (6e-3, 2.8) 3.398; (8e-3, 1) 3.485; (1.1e-2, 2) 3.390. Giving dense averaging
the sparse arm's delta bound (3e-3, step 8, bound 0.002) gave 3.415. DiLoCo, with its momentum last: (3e-3, 1, 0.8) 3.353;
(3e-3, 1, 0.9) 3.349; (3e-3, 1.6, 0.8) 3.789; (6e-3, 0.9, 0.85) 3.324.

The search continued in `sparsemerge-simulate`, on the validation split with seed 0. The chosen settings are in bold.

| Workload | (Learning rate, step) and validation loss |
| --- | --- |
| Dense, 200 members | (6e-3, 2.3) 3.366; (1.1e-2, 1.5) 3.403; (1.1e-2, 2) 3.369; (1.1e-2, 2.6) diverged; (1.8e-2, 2) 3.405; **(1.1e-2, 2) annealed over 20% instead of 40%: 3.357**; (8e-3, 2.15) annealed over 10%: 3.354 |
| DiLoCo, momentum 0.85 | **(6e-3, 0.9) 3.302**; (6e-3, 1.25) 3.341; (1e-2, 0.9) 3.333; (1.6e-2, 0.9) 3.442 |
| Dense, 20 members | (2e-3, 2.6) 3.539; (3e-3, 1.5) 3.524; (3e-3, 2) 3.518; (3e-3, 2.6) 3.551; **(4e-3, 1.7) 3.512**; the same annealed over 20%: 3.521; (5e-3, 1) 3.539; (5e-3, 2.2) 3.565; (8e-3, 1.5) 3.542 |
| Dense, SmolLM2 | (1.5e-3, 2) 3.174; (3e-3, 2) 3.139; (3e-3, 3) 3.176; (6e-3, 1.3) 3.133; **(6e-3, 2) 3.124**; (6e-3, 3) 3.299; (1e-2, 1.5) 3.132 |
| Dense, classification | (5e-4, 2) 1.379; (5e-4, 3.5) 1.218; **(1e-3, 2) 1.172**; (1e-3, 3) 1.231; (2e-3, 1) 1.368; (2e-3, 4), (5e-3, 2) and (1e-2, 1) collapsed |

The last 200-member point finished after the three seeds had started. It is 0.003 better than the chosen one, and
would lower the ratio of seed 0 from 1.009 to 1.006.

The baselines at 400 members and with hostile members removed reuse the 200-member settings. DiLoCo's step and momentum
were searched less than dense averaging's settings, so its true optimum may be a little better.
