# Independent checks of a record, for 0.5.0

Two models that wrote none of the code each recorded what their own protocol clients sent and received, and checked that with a checker of their own.

The first recorded 372 faults, 3,104 versions and 49,882 receipts, and found no loss.

The second tested `38dea38`, `a56c764` and `5fdff01` in 21 runs with 1, 3 or 5 coordinators and 8 to 400 clients. Each coordinator had its own network namespace and ext4 disk.

| Faults | Versions, recomputed bit for bit | Merged updates | Receipts | Resends | Views | Exports that `verify` passed |
| --- | --- | --- | --- | --- | --- | --- |
| about 2,200 | 8,894 | 93,859 | 147,337 | 38,396 | 615,321 | 329 of 329 |

The faults were kills, pauses, partitions, MTU faults, about 150 power losses that drop unsynced writes, old, empty, corrupt, full, frozen and dead disks, about 240 attempted
replacements of voters, revocations and rolling upgrades from 0.4.0. The requests included invalid, duplicate and late updates, and key changes during uploads.
The checker reported violations when all disks were rolled back on purpose.

**Result.** No lost update, and no wrong version or receipt. [An outage counted as training time](bugs-rounds.md#an-outage-between-a-rounds-close-and-its-publication-counted-as-training-time). Seven resends got
`bad_signature` after [a key rotation before the upgrade](bugs-certificates.md#after-rotate-key-a-resent-stale-update-got-bad_signature). Two reports were errors of the harness.

**Leads that were not confirmed.**

- With faults every few seconds, the wait for a result took over 140 s. It starts again after a lost quorum, so that an outage cannot make a result final.
- One client missed 10 rounds under sustained faults. It chose coordinators at random, and may not have been live.
- By reading: a reservation that expires during an outage costs the member its turn, so two outages could break the inclusion bound at `quorum_percent=20`.
- A sole aggregator on a 10 Mbit/s link is not bypassed. Merges took 2.7 s instead of 0.4 s.

**Not covered:** real agents, private runs, screening, wrong sums, clock steps, overrides and revoked majorities.
