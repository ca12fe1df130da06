# A norm of 0 from a minority kept every later round empty

**Found by** an independent model that tested rounds with hostile members.

**How it showed.** After one empty round, 4 of 13 members that reported a large magnitude and a norm of 0 left 39 of 39 rounds empty.

**Cause.** The correction after an empty round ranked the reports by magnitude, and took the norm from the same single report. More generally, it
trusted that a member which reports a large magnitude also sends entries.

**Fix.** Magnitudes and norms are ranked separately, and a missing report limits nothing. No order statistic is safe against a minority that reports
large values and sends nothing, so the run also counts the rounds that were empty although enough updates arrived, and each after the first divides
the step by 16. That needs no report. It leaves the bounds alone, and a finer step with the same bounds admits no larger change.

| Option | Flaw |
| --- | --- |
| The rank `minimum_updates` plus the largest minority | Selects a hostile report whenever some honest members are absent |
| The smallest report after several empty rounds | One member would set the step after any outage |
| Refine after every empty round | The same: an outage says nothing about the step |

**Cost.** The refinement ends with the first save, so a minority that keeps lying, beside honest members that differ by more than about a factor of 10
and are mostly absent, makes saved and empty rounds alternate.

**Test.** `TestARoundSavesSoonWhateverAMinorityReports` builds real updates for random rosters, weights, absences, settings and false reports.
