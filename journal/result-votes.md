# The result and the pauses follow from votes

This is the rule of 0.5.0. [paired-evaluation.md](paired-evaluation.md) describes its replacement.

**Problem.** The rule of [0.4.0](run-result.md) could deliver the wrong adapter in plain use, and each case had the same three causes.
It compared a report with other members' reports, or with another sample. It counted the reports of one set of members against the
size of another. And it took a missing report for the absence of damage. Independent models that tested rounds, the trainer and the
operator's commands showed a dozen cases; the `bug-` files that link here list them. [docs/runs.md](../docs/runs.md#the-result-of-a-run)
states the new rule, which is `regression.Tally`. `regression.Trend` remains only to replay stored logs.

**Decision.** Each voter compares a version with its own baseline, and every decision needs half of one stored set of voters, however few
report. Baselines move only with the best version. Two majorities share an honest voter, so no minority can move the best version past
a version that the honest members have all evaluated and found better. These options were decided by counterexample:

| Option | Why it was not taken |
| --- | --- |
| Close a version once a majority has reported a later one | False reports and the fastest honest ones then exclude the slower honest ones. A version now closes when every voter has passed it, or after 16 versions. |
| One denominator for all open versions | Newcomers undo the majority of a version that they never saw. Each voter has a first version. |
| A newcomer's first report is a plain baseline | Members that join after damage, or a sole member that changes its sample then, confirm the damage. Such a baseline has a deficit, and above the base model's loss it needs the established members' support. |
| A newcomer is always compared with the base model | Members whose contracts the adapter does not suit yet would pause a healthy run. That comparison is left for runs without a best version, and for members whose sample changes at every report. |
| Voters that never evaluate count against every version | [One rise then discards a run](bugs-result.md#one-rising-loss-discarded-a-run-in-which-some-members-never-evaluate). They count only against damage and pauses. |
| Keep the result pending without evidence | One trainer outage would block `run create` for good. |
| Always deliver the newest confirmed version | If most members stop evaluating at version 5 of 200, that discards the run. Intervals are powers of two, so a run that is still evaluated has a confirmed version in its second half. |
| Await every voter's report | After a majority's verdict no report can change it, so the minute for the others was removed. |

**Noise.** The old limit was the spread of the rises, which grows with uneven damage, and which a minority can widen. **A failed attempt**
measured each member's noise at the best versions only. It paused 11 times in 200 versions of a very noisy plateau, and with no allowance for
outliers, 49% false reports paused the healthy part of the run with 400 members in 177 of 200 draws. Noise is now a member's own rises that its next
report reversed. A rise below 10% of the base loss needs 4% of the voters beyond half, and the tolerance for a small common rise is 1.5 times
the old one. Twice the old one missed the slow drift of an existing test.

Pauses in 200 draws, under the old and the new rule. The run is that of [400 members](loss-regression.md), which was healthy up to version 14.
The plateau has 40 versions and that run's noise. False reports rise at every version. One seed.

| Members | 3 | 6 | 12 | 50 | 100 | 400 |
| --- | --- | --- | --- | --- | --- | --- |
| Up to version 14, all honest | 2, 3 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| After version 14, all honest (correct) | 47, 53 | 33, 16 | 39, 17 | 68, 19 | 123, 45 | 200, 200 |
| Up to version 14, up to 49% false | 10, 25 | 1, 0 | 1, 4 | 6, 2 | 6, 0 | 0, 0 |
| Plateau, all honest | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Plateau, up to 45% false | 0, 1 | 0, 0 | 0, 0 | 11, 0 | 6, 3 | 0, 0 |
| Plateau, up to 49% false | 0, 1 | 0, 0 | 0, 0 | 15, 2 | 22, 15 | 7, 5 |

**Costs.**
- A rise of 1 to 2% pauses 6 to 100 members less often. The result does not depend on the pause.
- One false reporter of three pauses more often, when one of the other two really has a higher loss.
- Above 46% of 25 or more voters, a minority can prevent the pause for a rise below 10%, though not the fallback of the result.
- Where honest members disagree or stop reporting, false rises keep the best version earlier than before, because it needs most voters and not most reports.
- If the trainers are down at the end, the result takes 15 s and lacks the training after the newest confirmed version.
- `run create` waits for the previous result.

**Still open,** each with a test that is expected to fail in `votes_test.go`:
- Almost half of the voters can pause a plateau. The lower half of its reports look like those of the real regression above, so a stricter rule would miss that one.
  That was tried: requiring 3/5 or 2/3 of the remaining rises, in place of half, leaves 1 or 0 pauses in the test's 60 plateaus, but both lose the real run's pause at version 19.
  A false pause costs a `run resume`, so the rule is unchanged.
- Damage before most members' first report is delivered unless it is worse than the base model. The few reports that show it cannot be told from false ones. [Continued runs are fixed](bugs-result.md#a-continued-run-delivered-damage-if-most-trainers-missed-version-0).
- If many members do not report and the others disagree, neither side has a majority. The result is then an early confirmed version, or the last one if that is too old. 0.4.0 followed most reports, which let a minority choose.
  No rule can be right here. Of five members, let two be silent, two report a gain and one report damage. If the one is false, the last version is right. If the two
  are false, it is damaged. Both are minorities, the honest members agree in both cases, and the coordinator sees the same reports. Exchanging the counts gives the second test.
- The public text of private members is too short to reject damage below 2%, or to recognize every gain. A better choice needs held-out losses with their own privacy budget; see the [attempts](bugs-result.md#losses-on-public-text-discarded-a-healthy-run) and the [partial fix](bugs-privacy.md#a-private-run-discarded-its-gain-because-of-256-public-tokens).

**Upgrade.** The references of 0.2.0 to 0.4.0 become baselines. 0.1.0 stored only aggregates, so a member's baseline is its newest report minus
the aggregate's rise since the best version. Earlier runs keep their stored results.

**Tests.** `votes_property_test.go` draws joins, departures, intervals, delays, changed samples, noise and six strategies of a minority, for healthy
and for damaged runs. Both directions fail under the old rule.
