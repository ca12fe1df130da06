# What the replicated state holds

**Problem.** A retry must get its original receipt "however much later", manifests and the audit log are kept for
ever, and yet memory and snapshots must plateau. 1,000 rounds of 240 saved updates are 240,000 receipts, about 26 MB as
JSON, which every snapshot would rewrite.

| Option | State after 1,000 rounds (calculated) | Verdict |
| --- | --- | --- |
| Keep every receipt in the state | 26 MB, growing | snapshots grow without limit |
| Keep the last N rounds | flat | breaks the promise for an older retry |
| A second database beside Raft | flat | needs its own snapshot transfer and recovery |
| **Manifests and audit archives are blobs; the state keeps their digests** | 67 bytes per round | chosen |

A manifest already lists a round's saved updates, and Ed25519 is deterministic. So any replica can rebuild the original
receipt, byte for byte, from the manifest. Blobs already have replication, checks on read and repair.

**Decide, then apply.** Each command returns its result and a closure with its effect. `Preview` drops the closure. One
piece of logic thus serves both the log and the fast path: a stale update, a resend or a refused enrolment gets its
answer without a log entry, and an unauthenticated flood cannot grow the log. The scenario runner checks after every
command that the preview equals the result and that a snapshot round trip changes nothing.

**No floating-point products in the state machine.** Go fuses `a*b+c` on arm64 and not on amd64, so replicas on mixed
hardware could disagree about a step or a scale. The leader computes the plan, the scale and the screening verdicts and
puts them in the entry. The state machine only sorts, adds and divides.

**Choices at the edges of a round.**

- A pause lets the open round finish. Freezing the clock and refusing uploads would waste the members' training and add
  a state to every path.
- A stop closes the round and publishes it, because its saved updates are promised a merge.
- Only rounds with an update count towards `rounds`. Otherwise a night without members would finish the run.
- The period runs from close to close, but at most a tenth of the deadline is charged before the round opens. The
  literal rule closes the next round empty after any outage longer than the deadline.
- A restored backup never continues its run. It could publish a second, different version under a number that members
  have seen, and call a saved update stale. The run is hidden from members and remains for export.
- A late update is validated against its own round, so a late update above the bound is refused, not stale.

**Bug: a round's remaining time rose from 1.28 s to 4.68 s** (five replicas, majority killed). The survivors counted
through the outage and told members so, but only the leader committed time, and the new leader was a restarted replica
that knew only the last committed tick. Now any replica commits its count when the log falls two seconds behind it, and
a view never reports more than one second beyond the committed count.
