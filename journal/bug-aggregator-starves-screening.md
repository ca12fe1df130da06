# One aggregator kept 38 of 40 rounds from the screening

**Found by** an independent model that tested the fixes of the agent and the aggregators. It merged correctly, and answered no request for measurements.

**Cause.** The leader waited 60 s for the second report each time, and the payloads expired meanwhile.

**Fix.** It waits 1 s and four times the first report's time, and then measures itself.

**Test.** `TestSilentAggregatorDoesNotHoldTheScreening`.
