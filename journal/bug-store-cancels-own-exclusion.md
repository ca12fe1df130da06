# The leader can misjudge whether a store or an aggregator is wrong (open)

- **Found by** independent models that read and tested the exclusion of aggregators. Versions stay exact in both cases.
- **A store that is wrong only during the merge** passes the later check, so the aggregator that read it is excluded. Slices have no signature, so an aggregator cannot prove what it got.
- **An aggregator whose own store is wrong** cancels its exclusion, because the check reads whole replicas. The leader logs that replica.
- **Rejected:** omitting the suspect's store from the check leaves its replica incomplete, so a wrong store beside it would get an honest aggregator excluded.
  An exclusion would also gain little: it does not stop the store's wrong slices, which cost the same second pass.
- **Tests,** expected to fail: `TestStoreThatIsWrongOnlyDuringTheMergeExcludesNoAggregator` and `TestAggregatorIsExcludedAlthoughItsOwnStoreSendsWrongSlices`.
