# Concurrent runs

**Problem.** A consortium had to stop production to try a setting. The state had a list of runs, but the state machine, the coordinator,
the stores' supervisor, the operator's commands and the page all assumed that only the last one lives.

## What a member follows

| Option | Outcome |
| --- | --- |
| One view with every run | not built: each change of any run wakes and grows every member's view, and readiness and lead time would need a key per run |
| A view by run id | not built: `run continue` changes the id, so a trainer with `--follow` would need a second rule to find the successor |
| A second cluster | works already, but has its own members and keys, so nothing shares a privacy budget or a revocation |
| **An experiment is a name, under which runs follow each other as production runs do** | chosen |

The view without a name is production, so a client of 0.5.0 never sees an experiment. The view repeats the name, because an earlier
coordinator would ignore the parameter and answer with production. For the same reason the operator's client checks that the status is of the run
that it asked for: `run stop --run trial` must not stop production.

The status has the same scope. `runs` ends with the selected run, and the rest are in `other_runs`. Appending experiments to `runs` would have
changed what `runs[-1]` means in existing scripts. The remedies in an experiment's warnings get `--run`; without it, a copied
`sparsemerge run continue` would stop production.

## What belongs to a run

A `runService` owns a run's weights, merge buffer and six tasks, and each task sees only a `runMachine` for that run. A finished experiment has no
service, so it takes no memory. Eight experiments stay current; the ninth archives the oldest that has ended, which bounds the disk.
Members, keys, stores, the audit log and its limits are shared. Refusal counts are too, since most refusals have no trustworthy run.

`TestEachRunProceedsAsIfItWereTheOnlyOne` interleaves random commands of three runs with suspensions and reinvitations, and compares each run and
each result with a state that has only that run. So the invariants that are tested for one run hold for several.

Places that had assumed one run without naming it:

- The upload slot was per member, so an upload for one run would interrupt the other's. It is now keyed by the parsed run id; the path's text has 2^k spellings.
- The merge pool had one prefetched merge and one buffer of sums. Two runs would have cancelled each other's merges and overwritten sums that were still being encoded.
- A store counted arriving copies by round and member.
- A cache grants members and blobs separately, so any member could fetch any cached blob. Grants per pair would cost a coordinator request per member and
  round. Caches therefore do not serve a run that names its members.
- `cluster backup` waited only for the last run's saved updates, and leased only its payloads.
- The cache of parsed manifests had 8 entries, fewer than the runs.

**Under faults, once.** Four runs of six members ran at full speed on three replicas with two stores each, built with the race detector. Eight kills hit the leader
or a store, half of them with an erased disk, beside three key rotations (0.2 to 0.8 s) and a backup. Each run published 106 to 112 versions whose weights were the sum of
its own updates, `verify` passed, and each replica ended with exactly the 72 retained payloads.

**Not done.** All views share one wake-up channel, so each change of an experiment makes a replica rebuild, but not send, the production views.
Nothing schedules the runs' use of links and aggregators against each other. A key epoch lists every run's last manifest, so a
rotation is repeated whenever any run publishes during the operator's three requests.

## The coordinator's parts

The `coordinator` type had 116 methods. It now has 7, which construct the parts: `commandLog`, `peerSet`, `keyring`, `versionSource`, `refusalLog`,
`authorizer`, and one service for each group of routes. They remain one package, because they share `apiCall` and `machine`.
