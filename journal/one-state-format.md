# Converting the replicated state once

**Problem.** Each release had to replay the logs of all earlier ones to the same state, so the live rules tested the state's format
in 78 places. Replacing the result's tally or the suspensions would have added a sixth set of rules beside five that could not be deleted.

| Option | Outcome |
| --- | --- |
| More `HasFormat` branches | Rounds continue during a rolling upgrade, but no rule can ever be removed |
| Replay old entries with the new rules | Replicas have snapshots at different indices, so they would reach different states |
| Require a snapshot at the end of the log before the upgrade | A crashed coordinator's directory would not open |
| **A frozen copy of the rules, and one conversion at the first command of format 6** | Chosen |

**Cost.** Package `legacy` has about 3,700 lines, most of which began as a copy. It computes only the state, not the commands' results, and calls package `round`
for the audit log and the retention, which format 6 has not changed: a change to those must first copy them ([source size](source-size.md)). The stored logs of all five releases replay through it to the
digests that those releases recorded. An upgraded coordinator serves nobody while another runs an earlier release, so rounds pause for the
restarts of an upgrade.

**A failure on the way.** `cluster wait` asked every coordinator for a view, so it hung after the first restart of an upgrade. It now
accepts a coordinator that has a quorum and reports `awaits_upgrade`.

The upgrade needs only a majority to answer. A coordinator that returns with the earlier release stops at the first new entry, and says why.

## Format 7

Release 0.7.0 changes the rules of absences, retention and the result, so `legacy/format6` freezes the state machine of 0.6.0:
3,200 lines, without its views and planning. The rules up to 0.5.0 borrow from that copy, and `round` has no version branch.
Borrowing the unchanged operations from `round` would have saved lines, but every one is a method on the state's types, which changed.

The 29 logs in `testdata/format6` were recorded by the state machine of 0.6.0 in its scenario tests, its operator tests and `bench`,
and were chosen from 299 by coverage. They execute 91% of the frozen statements; all 299 replayed to identical snapshots.
