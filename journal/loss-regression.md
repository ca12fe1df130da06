# Pausing a run whose loss regresses

**Problem.** A run whose loss went 6.52, 6.13, 7.76 passed `status --strict` and was exported without comment. A pause must
follow the members' median loss, and no hostile minority may cause one.

| Option | Why it was not taken |
| --- | --- |
| The aggregate on the status page | It is an interquartile mean of those who reported. With half of the roster reporting, an eighth of the roster moves it without limit. |
| The median of the reported losses | Members that report first are a majority of the reports. It also moves when the reporters change: in `TestChangeOfReportersIsNotARegression` it rises by 0.4 although no member's loss does. |
| Each member against its own lowest loss | The minimum of a noisy series is biased, so most members stay above it on a plateau. |
| **Each member against its own loss at one common version** | Chosen. The reference is the last version whose median change was not positive, so a slow drift adds up. |

These were decided by counterexample, not by measurement.

**Rule.** A version counts only if more than half of the *roster* each report a rise above 2% of their base loss, and the median
rise exceeds two of its standard errors. The tolerance follows the base loss and not the current one: the demo ends near 0.34,
where 2% would be 0.007. A version that half or fewer evaluated neither counts nor resets the count, so a minority can neither
cause nor hide a pause. It can still tip the count when nearly half of the roster regress honestly.

The first regressed version is already a warning, because the run in the report ended with it.

**Where it runs.** In the state machine, when an evaluation is applied, so a failover cannot lose or repeat a pause. The open round
still completes. After `run resume`, pausing every three versions would punish a run that is recovering, so the same regression
pauses again only if it has not shrunk.

**Limit.** Private members report no loss, so a private run has no such guard.
