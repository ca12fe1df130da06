# A trainer that evaluated an earlier version was not awaited for the result

**Found by** an independent model that tested the cluster under faults.

**How it showed.** Three trainers needed 32 s for an evaluation, and evaluated version 256 after their submission of the last round, 257. Both versions were damaged.
`export` and all trainers delivered 257, although each trainer then reported the damage.

**Cause.** The trainer announced its preparation only before the evaluation of the last version. During an earlier one it sent no request, so its agent called it idle,
and the result did not wait for it.

**Fix.** During every evaluation, a thread reads the agent's status once a second, and announces the preparation while the run is finished. That also tells a restarted agent.

**Not chosen.** An announcement with the finished task misses a trainer that already holds the task of a round that closes without it. A request that counts as activity would make
blocking rounds wait for evaluations. A thread for the whole loop would make the result wait for a loop body that hangs, or that itself waits for the result.

**Test.** `test_result_awaits_a_trainer_that_evaluates_an_earlier_version`. The finder's scenario now delivers version 0.
