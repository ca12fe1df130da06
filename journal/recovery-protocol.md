# Recovery of an old or empty disk

This entry describes 0.1.0; [recovery-quorum.md](recovery-quorum.md) changed which answers a recovery needs.

## Problem

Raft assumes that a disk never forgets. The starting point was this protocol: ask all other voters for term and last position,
persist the highest term + 1 with a vote for itself, ignore candidates behind the highest position and do not campaign until
the log reaches it, and skip all that when a runtime marker matches the disk. It had been simulated with three voters, synchronous
writes and no compaction or membership changes.

## Counterexamples

| Found by | Counterexample | Change |
| --- | --- | --- |
| Reasoning, then a scripted test | **Data loss.** The leader sends an entry before its own fsync. A acknowledges it and loses its disk. B reports to A without the entry, then receives it, and the entry commits. The leader restarts without it and reports. A and the old leader elect a leader that lacks it | Two probe rounds, and a report waits for the queued writes. `TestSecondProbeRoundFindsEntryCommittedDuringFirst` loses the entry with one round |
| Simulation, 1 of the first 600 schedules | **Deadlock.** The highest position is an uncommitted entry, and its only holder then loses its disk. A recovering majority waits for ever | Probe again after 2 s without a leader. That is as safe as a restart |
| Simulation, 1 of 6,000 | **Deadlock.** Only a learner holds the highest position, and a learner never campaigns | A replica reports a position only if its committed log makes it a voter |
| Reasoning | An old disk has an old membership, so it waits for a retired voter and does not ask the new one | Reports carry the membership; streams carry the caller's address |
| Reasoning | A kill between the fsync and the marker update leaves the disk ahead of the marker. With "any mismatch means recovery", such a restart would need all voters | The marker is a write sequence number, and the log may be ahead. A random epoch keeps a copy from before an earlier recovery from passing |
| Reasoning, then a scripted test | After an override, the skipped replica can return with committed entries that the cluster has replaced. Raft never compares entries below the commit index | The replica compares terms at committed indexes and exits |

The random schedules never found the first counterexample: it needs five events in order within one fsync. So the simulation
cannot replace the argument, and the argument missed both deadlocks.

## Options that were rejected

- **The leader sends only after its own fsync.** It removes the first counterexample, but puts two log fsyncs in series on every
  acknowledgement. A second probe round costs one round trip per recovery. Not built.
- **Reports from memory.** A leader could report an entry that it then loses, which nobody can reach. Not built.
- **A bootstrap flag.** Left in a unit file, it would create a second cluster on an empty disk. The first boot now waits for
  all initial voters instead.
- **Ignoring the position of any replica that the asker knows to be retired.** A retired leader commits until it applies its own
  removal, so only the replica itself can say that it no longer matters.

## What each step gains

The [simulation](../docs/replication.md#simulation) turns the steps off one at a time. Without the new term little breaks, because a guard for
overrides also starts a new term when a heartbeat's commit index exceeds the log; what remains is two leaders in one term.

## What it still costs

A replica cannot recover while another voter is down, also with five voters. Every recovery causes one election.

## A stale read with one voter

A review against Raft's source found that a single voter answers `ReadIndex` with its commit index at once, before it has committed
an entry of its term. A change of the commit index alone is not written, so after a restart a read missed the last acknowledged
command, in 15 of 15 restarts. A read now also waits for an applied entry of the current term. The random schedules had only 3 and
5 voters; they now include 1.

That found another deadlock, in which the only voter is replaced: it commits its own removal and steps down before the new voter
learns of the commit, and the new voter then waits for its vote. A replica with a pending change and no leader now asks its peers,
and commits the change if one of them has applied the same entry.
