# A new leader used an excluded aggregator again, and a bad store excluded honest ones

- **Found by** an independent model that read the fixes of the aggregators.
- **Shown:** only the leader that saw the wrong sums excluded their sender; the followers kept assigning members to its cache. One wrong payload on a store excluded every aggregator that read it.
- **Cause:** the exclusion was in the leader's memory, and blamed the last hop.
- **Fix:** the exclusion is in the replicated state, one per certificate name, and each heartbeat applies it. It takes effect on the leader at once.
  Before the commit, the leader merges one disputed partition from each replica's stores alone, and cancels the exclusion if one of those results is wrong.
- **Rejected:** asking the aggregator to repeat its work lets a hostile one answer correctly the second time. Counting a silent store as wrong protects every aggregator during an outage.
- **Limits:** a store that is wrong once cannot be told from a wrong aggregator without signed slices; that exclusion lasts its hour. A leader that dies within the check loses the exclusion.
  A store that stays wrong now costs each merge a second pass, where the exclusions made the leader merge alone.
- **Tests:** `TestExclusionOutlastsTheLeaderAndARestartOfEveryCoordinator`, `TestReplicatedExclusionEndsLikeALocalOne`, `TestWrongSumsAreBlamedOnTheStoreThatCausedThem`, `TestStoreThatDoesNotAnswerProtectsNoAggregator`.
