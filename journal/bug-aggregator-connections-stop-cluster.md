# One aggregator's connections locked out every member

**Found by** an independent model that tested the fixes of the agent and the aggregators. With 2,400 open files, 7,050 idle connections stopped all rounds.

**Cause.** Only members' idle connections could be evicted, and no limit applied to one node.

**Fix.** An aggregator that is no store has evictable idle connections, and may keep an eighth of the members' limit busy. That also bounds its queue of slice requests.

**Test.** `TestOneAggregatorCannotTakeTheConnectionsOfMembers`.
