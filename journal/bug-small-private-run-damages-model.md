# A small private consortium made the model worse

**Found by** an independent model that tested learning with real trainers.

**How it showed.** Four members with 200 contracts each spent epsilon 8, and their last version was 0.010 nats worse than the base model.

**Cause.** The benefit of a round grows with its step, and the damage with the step's square over the member count. The gain falls with the
member count only down to 16 members, and the limit on a member's noise did not depend on the count.

| Gain, 4 simulated members, 6 rounds, one seed | 1 | 0.5 | 0.25 | 0.125 |
| --- | --- | --- | --- | --- |
| Change of the test loss | +0.013 | -0.001 | -0.002 | -0.002 |

The best step is about a quarter, which is 4 / 16. The square root of the member count would give a half, which only breaks even.

**Fix.** Below 16 members, the signal that gets the full rate rises in proportion. The task has `roster_count` for it.
A lower gain was not chosen: it would also slow a few members with large batches, whose steps have little noise.
The original case now changes the loss by -0.005. A trainer of 0.4.0 keeps its old rate, and the run's rate is still the lower limit of a step.

A member with its own budget in a run without privacy had no limit on its noise at all. One such member raised the loss by 0.13, and its run paused itself
in a test. The limit now applies there too, down to a tenth of the run's rate; that share was not tuned.

**Cost.** Small batches take smaller steps: in a private run only below 16 members.

**Tests.** `test_fewer_members_need_more_signal_for_the_full_rate` and `test_single_private_member_takes_small_steps`.
