# An outage between a round's close and its publication counted as training time

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** The quorum was lost for 40 s during a merge, and `trained_seconds` rose by 45 s. A run with a duration ended that much earlier.

**Cause.** The next round opens with the time since the close, up to a tenth of its deadline. The [rule for outages](bug-outage-counts-as-training.md) applied only to later intervals.

**Fix.** That first interval counts for at most 5 s. A record of the lost quorum was rejected, because a suspended leader has none.

**Cost.** Where a merge takes more than 5 s, a run lasts longer than its duration by the excess.

**Test.** `TestAnOutageBeforeAPublicationIsNotTrainingTime`.
