# A restarted Trainer repeated and skipped rows

**Found by** two independent models that tested the trainer.

**How it showed.** With `group_by_length` or `use_seedable_sampler=False`, an interrupted second epoch had 69 to 83 distinct rows of 96.

**Cause.** These samplers ignore `set_epoch` and draw from the global generator.

**Fix.** That generator is seeded from the Trainer's seed and the epoch while the first batch is fetched. Several processes were not tested.

**Test.** `test_restart_in_a_later_epoch_continues_the_order_of_an_unseeded_sampler`.
