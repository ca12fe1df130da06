# Pausing a run whose loss regresses

This is the rule of 0.4.0. [result-votes.md](result-votes.md) describes its replacement.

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

## The run with 400 members did not pause

Its loss rose from version 14 on. It warned at one version and ended without a warning. The trainers' logs, now a test's data, show why:
the median rise was up to 0.053, thirteen times the noise limit, but 2% of the base loss is 0.052. At most 166 members exceeded that,
and a pause needed more than half of 400, of whom 320 reported. A tolerance for one report's noise was applied to 320.

| Option | Result |
| --- | --- |
| No tolerance, only the standard error | versions 9 and 11 rose by 0.15%, beyond it, in a healthy run; honest simulated runs rose by up to 0.34% |
| A lower tolerance with the same majority | not built: up to 91 members exceeded 0.5% at healthy versions, so a large minority would complete the majority |
| Discard the highest half of the roster; most of the other `m` must exceed 2% over the root of `m` | a hostile quarter paused 18 of 200 plateaus |
| **The same, but at least 0.4%** | chosen: 0 of 200. The run warns from version 15 and pauses at 19 |

The rule of 2% stays beside it, so that a minority cannot hide a large rise. **A wrong guess** was that this rule was safe: 3% of the members were
worse than the base model at the best version, and with them a hostile 49% paused the healthy versions in 150 of 200 draws. It now needs 2% more
of the roster, which gave 0.

Pauses in 200 random subsets of the run's members, before and after:

| Members | 3 | 6 | 12 | 20 | 50 | 100 | 200 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to version 14 (false) | 2, 2 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| After version 14 | 47, 47 | 19, 23 | 11, 43 | 13, 40 | 2, 70 | 0, 101 | 0, 117 | 0, 200 |

No honest plateau paused at any size: 40 versions, with a deviation of 0.013 per report as in the run, and 0.003 per version. With 45% and 49%
of 400 members hostile, 2 and 5 of 200 did. In the logs of 54 simulator runs, no loss was above its minimum at three evaluations in a row.

**The best version** was the lowest interquartile mean, which a quarter of the reports moved without limit. It is now the last reference version that
most of the roster evaluated, so a quarter of the roster is always a minority of the reports. With a quarter of 400 reporting a steady rise or fall,
it stayed within versions 12 to 15 in all 200 draws; with a third reporting a rise, in 90.

## Short rounds

With rounds of 15 s, members evaluate only some versions and report them late, so a window of two versions would drop most reports. It is now 16.
Judging all open versions at every report would be quadratic in the members, so the pause is decided once, at a publication, and a version
closes early when a majority has reported one that is two newer. A version that a quarter or fewer of the evaluating members report is ignored:
otherwise one member could start or end a regression with a version that the others skip. A synthetic plateau of 3,000 versions with 100 members
and the noise above did not pause (one seed). The stored curve keeps 500 points.
