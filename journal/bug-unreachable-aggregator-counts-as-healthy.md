# An aggregator that no coordinator could reach counted as healthy

**Found by** an independent model that tested the operator's commands.

**How it showed.** With its inbound port closed, `cluster wait` and `status --strict` passed, and every merge waited for its shard to be reassigned.

**Cause.** Health was only the heartbeat, which travels the other way.

**Fix.** Each coordinator opens a connection to an aggregator after its first heartbeat, and after a reassigned shard. Until the first succeeds, and after a failure, the aggregator gets no shard
and has that problem in its status. Each further heartbeat repeats the probe.

**Test.** `TestAggregatorWithAWrongAddressIsNotHealthy`. The probe after a reassigned shard has no test of its own.
