# The independent check of the release

**Problem.** The tests and the history checker were written together with the system. This check of 0.1.0 was made by a model that
wrote neither: list each promise, find the test that would catch a breach, try to defeat that test, and record clients
under faults with seeds that nobody had used.

## Can the checks fail?

Reading the checker against the promises found no promise without a check, and four points where it is weaker than it looks.

| Weakness | What covers it |
| --- | --- |
| It takes the level limits from `recipe`, and decodes with `codec` | The second client, below |
| It expects one audit record per member and refusal code, not one per refusal | `TestInvalidUpdatesAreRefusedAndLoggedAndNeverMerged` compares the exact list |
| Under faults it sets no upper limit on a round's length, only on a rise of its remaining time | From the shell: with the leader paused 3, 1.2, 0.5 and 0.05 s before a 6 s deadline, rounds closed 0.02, 0.01, 0.56 and 0.99 s after it |
| Its power loss can miss the `fsync` of a directory | `strace` of 12 rounds: each of 393 blobs, 25 residuals, 3 logs and 2 databases was synced before its rename, and its directory afterwards |

Builds with one deliberate bug each, other than those in [fault-testing.md](fault-testing.md):

| Bug | Result |
| --- | --- |
| An agent ignores the hold | Caught by `TestLateDeltaStaysInTheResidual`, within 10 repetitions |
| A resend is validated against another plan than its round's | Caught by `TestReceiptsOutliveRetentionKeyRotationAndARestartOfEveryReplica` |
| `norm_bound` refusals are not logged | Caught by `TestInvalidUpdatesAreRefusedAndLoggedAndNeverMerged` |
| The payload's digest is not compared with the header's | Missed by the coordinator's tests; that test now substitutes a valid payload |
| A member may have several uploads at a time | Missed, also by the hostile members; now `TestANewUploadInterruptsOneThatIsStillArriving` |
| No limit of 32 requests per member | Had no test; now `TestAMemberHasAtMost32RequestsAndARevocationEndsThem` |
| An agent starts an upload between the close and the publication | **Still missed.** It costs one upload, which gets `stale` |

## Tests that were changed

| Commit | Change | Finding |
| --- | --- | --- |
| `7d5d816` | The checker sums integer levels and multiplies by the step once, after a false report where levels cancelled | As strict. The tolerance is unchanged and the reference is now exact; the old tests pass on the new checker, and the new test fails on the old one |
| `5f66ff8` | Three fault tests got fewer members, and one fewer faults, to run faster | Hides nothing: the earlier workloads pass at `fc75d4d` |
| `dc9e2af` | Hostile members get a valid update saved ten times less often | The earlier workload passes at `fc75d4d`. A member that is saved and then stays away does delay later rounds, up to the hold's cap |
| `ae4b8eb` | The tests with 400 members run one at a time, after one made no progress on two starved cores | Workload and limits are unchanged, and the six tests pass four at a time on two cores at `f112bf8`. The stall itself was not reproduced and **remains unexplained** |
| `e3b05a9` | A simulated partition buffers writes | Correct: a socket does so too |
| `8e48126`, `906f212` | A test waits for a precondition; a test first trains one round so that its update is large enough for the proxy | The assertions are equivalent |
| `6f85767` | The installation test revokes one of three members, not of two | The roster is fixed for a round, so a round that needs a revoked member waits for its deadline, as specified |

## A second client

A throwaway Python client of 140 lines was written from `docs/protocol.md` and `docs/encoding.md`, without reading the codec:
certificates, enrolment, the tANS update encoder, the rANS delta decoder, signatures and digests. It worked at the
first attempt. Over 8 rounds of 5 members and 144,008 parameters:

- each decoded delta was the exact sum of the levels sent, and each weights digest and the export matched bit for bit;
- updates exactly at the squared norm limit were saved, and those one above either limit were refused;
- each of 144 refusals had exactly one audit record, and 40 resends got their first outcome, after retention too;
- 960 invalid or repeated requests added 33 audit records; a declared size of 1 TiB was refused at once;
- a revocation ended 32 waiting requests within 0.1 s, and all replicas refused that member's downloads.

## The guides

A wheel built from `git archive` of `fc75d4d`, outside the checkout, with three real distilgpt2 trainers; PyTorch and the other
dependencies came from an existing environment. These worked as documented: `cluster init --config`, invitations from a
spreadsheet's CSV, `join`, `check`, unusable contracts, SIGKILL and SIGTERM of a trainer, `rotate-key`, `--reinvite`, suspension,
revocation, a lost `state.db`, a rolling restart, renewal, two replacements, the return of a replaced coordinator, two of three
disks lost, `override-recovery`, backup, restore after the loss of all disks, `evidence`, `verify` and the alerts' metric names.
Each member's final adapter had the bits of the export, and no server file held a contract's marker text or file name.
The systemd units were not run.

## Findings

1. **A trainer whose run was replaced during a round ended with "No such file or directory".** The agent deletes the old
   run's files, and the trainer read the version for its evaluation before it asked for the next task. It now names the
   cause; `test_run_that_is_replaced_during_a_round_names_the_restart` failed before.
2. **After a key change, a resend of a `stale` update gets `bad_signature`.** A saved update is recognized by its digest, but
   the old key is forgotten. Nothing is lost, because the manifest resolves the outbox. The documents now say so.
3. Not changed: after a coordinator's restart, an agent's warning about the broken connection also advises on firewalls.

## Histories

On one machine with 32 cores that other jobs overloaded, with `sparsemerge bench --faults --probe`. Failover is
`failover_max_seconds`.

| Commit | Seed | Replicas | Members (agents, hostile) | Parameters | Rounds | Faults | Failover | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fc75d4d` | 90210 | 3 | 40 (3, 3) | 200,000 | 153 | 71 | 2.6 s | 0 |
| `fc75d4d` | 31337 | 5 | 40 (3, 3) | 200,000 | 181 | 71 | 2.0 s | 0 |
| `fc75d4d` | 60613 | 3 | 200 (2, 10), lockstep | 4M | 36 | 30 | 2.2 s | 0 |
| `6aa900a` | 161803 | 3 | 20 (4, 1) | 100,000 | 675 | 131 | 2.0 s | 0 |
| `6aa900a` | 271828 | 5 | 100 (4, 20) | 2M | 99 | 66 | 1.8 s | 0 |
| `ef8b392` | 1500301 | 3 | 400 (3, 8) | 200,000 | 156 | 60 | 2.2 s | 0 |
| `ef8b392` | 1500502 | 5 | 60 (3, 4) | 500,000 | 482 | 115 | 1.7 s | 0 |

`--faults` injects one fault at a time and never changes the voters. So a script also ran overlapping faults under
`bench --cluster --probe`, with 60 members (2 agents, 3 hostile): bursts of ten steps about 0.3 s apart, drawn from SIGKILL,
SIGSTOP, a lost runtime directory, and an empty or old disk on at most a minority. Twice per run it replaced a voter and
killed three replicas meanwhile.

| Commit | Seed | Replicas | Rounds | Faults | Of them empty or old disks | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `d518225` | 4242 | 3 | 403 | 196 | 27 | 0 |
| `d518225` | 8675309 | 5 | 444 | 189 | 29 | 0 |
| `ef8b392` | 1500303 | 3 | 305 | 196 | 24 | 0 |
| `ef8b392` | 1500504 | 5 | 271 | 184 | 34 | 0 |

The deterministic simulation at `6aa900a` passed seeds 7,000,000 to 7,000,999 with each of 1, 3 and 5 voters.

## Separate machines

Commit `ef8b392`; [figures-of-0.1.0.md](figures-of-0.1.0.md#faults-on-separate-machines) has the command, the hardware and the result. A power
loss killed the processes, dropped the unsynced writes and emptied the runtime directory. The first 14 faults were scripted:

1. All coordinators' clocks stepped forward by an hour, and then one back by 20 hours. They stayed so.
2. One coordinator lost power, and its data directory was copied. Then all three lost power.
3. Each coordinator in turn was cut off from its peers for 8 s, while members still reached it.
4. All aggregators lost power for 26 s. Meanwhile a coordinator lost power and came back with an empty data directory.
5. Three one-way partitions of 8 s.
6. All coordinators lost power, and one came back with the copy from step 2. Then a coordinator was paused.

The other 23 were drawn with seed 1507913, about 5 s apart; four of them cut the power of all coordinators within 18 s. No
server logged an error, each of 34 recoveries completed, the largest server used 0.84 GB, and the data directories ended at
1.7 GB.

What this run does not show: every round reached its quorum, so no deadline fired; no fault hit the members' machine; and it had
three replicas, not five. The one machine with all members probably limited the downloads (median 17 s, against at most 6 s on
the slowest link), so its turnaround and inclusion figures say little about the product.

The second client passed again at `ef8b392`.
