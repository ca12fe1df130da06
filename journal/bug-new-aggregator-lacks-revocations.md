# A new aggregator started without the earlier revocations

**Found by** an independent model that checked the [argument on revoked majorities](bug-uninformed-nodes.md).

**Symptom.** After `cluster revoke coordinator-1`, the credentials that `cluster add-aggregator` wrote knew no revocation. Two revoked coordinators of three are a lease for such a node.

**Cause.** Only the directories of the operator and the coordinators received `revocations.json`.

**Fix.** `add-aggregator` copies those of the cluster directory, including the coordinators' files of 0.4.0. An aggregator still learns later revocations only from the coordinators, and forgets those when it restarts.

**Test.** `TestNewAggregatorStartsWithTheRevocations` and `TestNewAggregatorGetsTheRevocationsOfAnEarlierRelease` fail without the fix.
