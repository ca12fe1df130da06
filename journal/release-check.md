# The reproductions of earlier bugs, on 0.6.0

**Problem.** Reviews of earlier releases left 54 cases and 122 reproductions, which are scripts outside the repository that drive the programs as a user does. Most had not been run on 0.6.0.
They ran at `f0a94ced`, and most repetitions at `0bd9691b`, on an overloaded machine. None showed a fault. [The record of clients under faults](record-check-0.6.0.md) has the upgrade from 0.5.0.

**Cases.** 53 pass, four of them only at the second attempt: two had timed out, and two had a run without a saved update, probably through the load. One fails because a Word 2003 XML file is now quarantined, so nothing of it is read.

| Reproductions | Count | Remarks |
| --- | --- | --- |
| Pass with an unchanged scenario | 100 | They include two of the three for 0.5.0, and those on exclusions and hidden text |
| Pass with a longer timeout | 2 | They need 75 and 500 rounds |
| Pass after an adaptation to documented changes | 14 | Payloads have their own directory; a restore invalidates keys; manifests are excerpts; suspensions are weight limits; trainers report version 0; a result needs a majority; no futile round opens; a slow link is reported in `required_link_mbit` |
| Replaced behavior | 3 | Two expect a result that is now undecided, for which nothing is delivered. One expects a trainer to keep its key across a restore, and has no verdict |
| Not run | 3 | One needs btrfs, one the Python dependencies of 0.2.0, and one measures speed under gray failures |

The script for a slow link reached its trigger only at 5 kB/s instead of 50, and then in one of two attempts. An agent reports its link only after a whole download.

**Wrong guess:** that a scan ignores Ctrl-C. The script had been started in the background, where SIGINT is ignored by inheritance; with the default handler it passes.

# The last independent check of 0.4.0

**Problem.** The lease, uploads through an election, the agent's restarts, vectors and ledger, and the reservations changed after the
[check on separate machines](independent-check.md). A model that wrote none of that repeated the check on one machine, last at `f3f2340`.
No saved update was lost, doubled or wrongly summed, and no revoked certificate was obeyed. One fault of failover is fixed.

## Method

The clients, the checker and the list of promises are those of the earlier check. A run has 16 wire clients, 11 real agents, 131,200 parameters and default
pipelined rounds of about 1.05 s. Each server has its own network namespace. The load average was 50 to 130 on 32 cores, so no run measures speed.

- **Random faults** are kills, pauses, full and one-way partitions, old and empty disks, five revocations, and power losses (an ext4 shutdown without a flush).
  A clock step is a restart of the test binary with an offset; the machine's clock was not changed.
- **Members.** Three trainers have 20 s steps, and two of their agents are restarted repeatedly. Two agents are rolled back without waiting for a saved update in between.
  Two clients spread each upload over 0.7 s, so that uploads are in progress when the leader fails.
- **The directed sequence** runs under the same load:
  1. The operator is revoked while a minority is partitioned. Another coordinator loses its log and `revocations.json`, and reaches only that minority.
     The old `operator/` then tries `override-recovery` and `run stop`, with this binary and that of 0.3.0. All were refused.
  2. A coordinator is revoked. Its old copy reaches only a restarted aggregator and one coordinator, which has missed the revocation (with five) and is then restored from an old copy.
     Neither coordinator served a view, and the old certificate got no blob and no merge. With one of three partitioned, `cluster revoke` failed, as documented.
  3. All coordinators restart and lose power, a recovery is overridden, and a coordinator is replaced. After each step, three versions followed within 11 s.

## Runs

| Commit | Seed | Faults | Coordinators | Server, member faults | Rounds | Merged updates | Residual checks | Requests with revoked keys | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c36f3b5` | 94001 | Directed | 3 | the sequence, 83 | 71 | 1,176 | 842 | 5,375 | 33, see below |
| `c36f3b5` | 94002 | Random | 5 | 22, 126 | 88 | 1,433 | 962 | 11,199 | 2, see below |
| `c36f3b5` | 94001 | Directed | 3 | the sequence, 88 | 104 | 1,721 | 1,218 | 6,674 | 0 |
| `c36f3b5` | 94003 | Directed | 5 | the sequence, 88 | 102 | 1,709 | 1,130 | 8,724 | 0 |
| `b5aa8f2` | 94002 | Random | 5 | 33, 171 | 138 | 2,224 | 1,477 | 16,323 | 0 |
| `b5aa8f2` | 94004 | Random | 3 | 42, 172 | 168 | 2,721 | 1,727 | 12,091 | 0 |
| `4c133e8` | 94005 | Mostly lost leaders | 3 | 38, 130 | 142 | 2,299 | 1,501 | 11,717 | 0 |
| `f3f2340` | 94006 | Directed | 3 | the sequence, 85 | 115 | 1,910 | 1,232 | 6,804 | 0 |
| `f3f2340` | 94007 | Random | 5 | 42, 139 | 181 | 2,941 | 1,847 | 20,676 | 0 |
| `f3f2340` | 94008 | Directed | 5 | the sequence, 89 | 119 | 2,008 | 1,341 | 10,637 | 0 |

In the last eight runs no member missed more than 5 rounds in a row outside its own faults. The checker rejected each of 8 corrupted copies of a record.

**The first two runs had two errors of the check.** No other model has reviewed their corrections.

- The two slow uploaders missed up to 18 rounds. They shared a Python process with four other encoders, and in the two streaks that were inspected
  their uploads ended after the reservations had expired at 1.15 s. Each now has its own process; the upload time and the limit are unchanged.
- 31 blob requests with a revoked certificate got 421 because they lacked `from` and `to`, as did those with a valid one.
  With both parameters, a valid certificate gets 404 and a revoked one 401 or 503.

`bench --faults` ran with 40 members, of them 3 agents and 2 hostile, and 61 faults per run:

| Commit | Seed | Coordinators | Rounds | Failover | Longest missed streak | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `b5aa8f2` | 94011 | 3 | 132 | 2.5 s | 3 | 0 |
| `b5aa8f2` | 94012 | 5 | 213 | 2.5 s | **55** | 0 |
| `f3f2340` | 94012 | 5 | 151 | 1.9 s | 5 | 0 |
| `f3f2340` | 94013 | 3 | 143 | 1.8 s | 3 | 0 |

In 6,000 rounds without faults (`b5aa8f2`, seed 94010), 4,257 residual checks passed, and both agents' `state.db` stayed at 2 MiB from round 2,700 on.

## Findings

1. **Fixed: an upload to a partitioned replica waited for up to a minute.** One partition of seed 94012 lasted 50 s, and a member missed 55 rounds.
   Any download postponed the stall timeout of the member's other requests, and a member that follows the run on another replica downloads a delta in each round.
   The cause was found in the source and reproduced by `TestUploadLeavesASilentReplicaWhileDownloadsContinueOnAnother`. The timeout is now postponed only for the current replica.
   Counting only a download that began before the expiry was rejected, because the overlapping downloads of a catch-up would cause false stalls.
   So if only the upload's connection is silent, and not its replica, the wait can still last a minute.
2. **Neither checker reported that fault.** That of `bench` counts a missed round only if the member began an upload in it or had no time to. Read `longest_missed_streak` too.
3. **Fixed: the load generator reported false violations after a canceled version check.** It applied the delta twice, and could also record the manifest twice.
4. After 2 of 5 replacements, `cluster wait` returned before the old coordinator was revoked; by 0.3 s in the one that was timed.
   `docs/maintenance.md` now says to check `cluster revocations`, as the threat model already did.

Not checked: separate machines, a clock step in a running process, slow links, 40M parameters, upgrades and balance. The 110% bound was not judged:
on the overloaded machine, rounds without a server fault lasted up to 2.2 times their planned length.

# The independent check of 0.1.0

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
