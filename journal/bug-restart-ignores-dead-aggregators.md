# `cluster restart` took down every aggregator and reported success

**Found by** an independent model that tested the operator's commands.

**Symptom.** With a typing error in their `node.toml`, three aggregators were restarted within 0.15 s and exited, and the command called all nodes healthy.

**Cause.** A coordinator calls an aggregator healthy for some seconds after the last heartbeat of its old process.

**Fix.** Coordinators report the age of the last heartbeat, and the wait needs one from after its own start. Requesting the aggregator's `/readyz` was rejected,
because the operator's machine need not reach the aggregators. Coordinators of 0.4.0 report no age, but the documented order upgrades them first.

**Cost.** `cluster wait` takes up to one second longer with aggregators.

**Tests.** `TestRestartStopsAtAggregatorThatDoesNotReturn`.
