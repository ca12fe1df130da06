# The baseline of training alone omitted earlier runs

**Found by** an independent model that tested the trainer. After 30 rounds and a continuation of 2, the only member of a consortium was told that joining had gained 1.85 nats.

**Cause.** The baseline was as long as the last run, and a member could not tell a continuation from a new start.

**Fix.** `run continue`, and `run create` from a labelled adapter, put `source_run_digest` into the specification. The member adds its steps and seconds in that run to `training.json`.
It is a digest, so that an experiment's id stays unknown to outsiders. Carrying the counts into every next run would have understated the gain after a new start.
Cost: the adaptation and its baseline take as long as all those runs suggest.

**Test.** `test_training_alone_covers_the_runs_that_led_to_the_result` in test_adaptation.py.
