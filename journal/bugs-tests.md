# Bugs in tests and measuring tools

These tests were intermittent, too weak, or left processes behind.
Each entry describes the code of its time. Independent models found most of these bugs.

## Two examples of the API's page were wrong

**How it showed.** With LoRA on a tied embedding or head, the merged model's logits differed by 2.7 and 175, and with `layer_replication` it could not be saved.
The `SFTTrainer` example failed on a CPU.

**Cause.** PEFT merges into weights that several modules share. TRL defaults to bfloat16.

**Fix.** The example copies the weights first, after which all three agree within 4e-7. The other sets `bf16=False`; it was not run again.

**Test.** `test_documented_merge_preserves_the_logits` runs the page's code.

## `bench` exited with an error after a clean report

**Found by** the model that ran the [round benchmarks](round-benchmarks.md) under `timeout 70`.

**How it showed.** Three runs had a clean report and an error status. Others reported a violation in their final checks.

**Cause.** A signal during the final checks cancelled their requests, which counted as a violation; that was reproduced. After the report there are three paths to an error status:
`timeout` returns 124 if it expires during the cleanup, whatever the command returns; a second signal ends the process; and a cleanup that fails to unmount or delete prints its cause.
The first was reproduced, and fits those runs, but their messages were not kept. The 1,692 retries of one [run with 4,000 members](linear-growth.md) remain unexplained; a retry is no error.

**Fix.** An interrupted benchmark says so and prints no report.

**Test.** `TestInterruptedFinalChecksOfBenchAreNoViolation`.

## The history checker accepted a blocked member and wrong weights

**Found by** the last check of 0.4.0, in which a member missed 55 rounds without a violation, and by a review of the checker.

**Cause.** A missed round counted only if the member began an upload in it or had no time to, and a member that waits for a reply begins none.
One weight limit allowed any lower weight for the rest of the run, and each weight was compared with a range on its own.

**Fix.** Simulated members record each round that they can attempt. Once a member has been unable to for 5 s, every round with a saved update counts.
One reference weight must explain a whole manifest, and a limited weight is a tenth or a hundredth of it, only between the audit log's
limit and restoration. The minimum of entries follows the admitted indices, as the coordinator's does.

**Limits.** A limited member may have its full weight, because the history does not show whether `minimum_updates` needed it. Inclusion is not judged for agent processes.

**Tests.** `internal/testbed/history/inclusion_test.go`.

**A false violation.** A fault run with 400 members then reported a residual of 0.0325 that was off by 1.44e-9, less than half of its last place.
The tolerance of a subtracted update omitted the rounding of the difference, which matters if no delta was accepted since the last comparison.
`TestLedgerAcceptsTheRoundingOfASmallSubtraction` covers it.

## A test of the exclusions failed when a new file reused an inode

**Found by** a run of CI on another machine.

**How it showed.** `test_name_of_a_covered_file_alone_does_not_stop_a_scan[no birth times]` failed once: the scan stopped at a new `b.txt` after the
excluded `b.txt` had been deleted. It did not repeat in three runs, and repeated at once when files were created until one had the freed inode.

**Cause.** The test was wrong. Without birth times, a file with the name and the inode of a covered one cannot be told from that file, moved and
edited, so the scan must stop. Whether ext4 hands the freed inode to the next file depends on the block groups of the two directories and on other
processes.

**Fix.** The test keeps the old inode allocated through a hard link outside `--data`, so it checks the name alone, as it says. Its assertions are
unchanged.

**Test.** `test_name_and_inode_of_a_covered_file_stop_a_scan_without_birth_times` covers the other outcome, deterministically.

## The test of a lost acknowledgement failed after an election

**Found by** a run of the test suite at a load average of 127.

**How it showed.** `TestAcknowledgementLostOnSlowLink` timed out while it waited for the agent's update of round 2. The cluster had lost its leader for a second before that.

**Cause.** The test's. It dropped every reply to the agent and then let the trainer submit. An agent uploads only to a replica that has answered with a view since the
last failure, so that a revoked one gets no update. After any earlier failure, or a delay of one stall timeout, it correctly sent nothing. A delay of 6 s reproduces that.

**Fix.** Until the update is saved, only connections that have carried an upload lose their replies. Then all do, as before. The assertions and limits are unchanged,
and the test passes with the delay.

**Second reading.** An independent model confirmed that the old test was wrong and that the new one is as strict: only the old one fails after a delay of 7 s, and both fail if the agent returns an unacknowledged update to its residual.

## The agent's crash test counted a version's log as leaked files

**Found by** a run of the test suite with the race detector at a load average of 127.

**How it showed.** `TestAgentKilledAtEveryDurableStepConservesMass` found seven files instead of at most five: three were the deltas from checkpoint 8 to the held version 11.

**Cause.** The test's. The restarted agent saved its outbox before the trainer asked for a task. Until that request, an agent stores new versions as a bounded log,
and three were published during the test's slow check of conservation.

**Fix.** The count leaves out the deltas between the newest checkpoint and the held version. Any other delta still counts, and the limit is unchanged.

**Second reading.** An independent model confirmed that the old test was wrong, because the state refers to those deltas, and that the new one is as strict: both fail if the agent keeps old versions or skips the cleanup at its start, and both fail in only some runs if it keeps old deltas.

## An interrupted `bench --cluster` left its run and members active

**How it showed.** After Ctrl-C, the run went on waiting for the simulated members. After a complete benchmark, a restore added them as `invited`.

**Cause.** Only the final checks released the cluster, and their revocations were not recorded.

**Fix.** Closing the session releases it, and records the revocations.

**Test.** `TestInterruptedBenchEndsItsRunAndMembers`.

## Ctrl-C of a simulation took 3 s per member

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** A simulation with 20 members exited after 60 s.

**Cause.** With [their own sessions](bugs-agent.md#after-ctrl-c-the-result-waited-for-the-member-until-the-deadline), the agents did not get the terminal's signal, but the cluster did. The simulator then stopped
one agent after another, and each tried to announce that for 3 s.

**Fix and test.** Those for [Ctrl-Z](bugs-agent.md#after-ctrl-z-the-agent-uploaded-training-on-contracts-that-had-been-removed-since).

## Four faults of the storage that were fixed before they had a test

**Found by** an independent model that read the replication's code. Each test fails with its fix undone.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| A failed unlink or directory fsync left a blob file without a record until a restart | The file is recorded as unusable, so the collector retries | `TestCollectorRepeatsFailedDeletion`, `TestCollectorDeletesFileWhoseDirectorySyncFailed` |
| A leader kept offering a damaged checkpoint that no peer had, and added no other | It discards and rebuilds it | `TestDamagedUnproposedCheckpointIsDiscarded` |
| A read error in a later record of the log stopped the start | The log counts as truncated | `TestReadErrorAfterFirstRecordLeavesTruncatedLog` |
| A catch-up started goroutines for all its blobs at once | At most 1,024 fetches of one snapshot run | `TestCatchUpBoundsItsGoroutines` |

`blobLeases` and `stagedPins` look alike, but neither can do the other's job. Staged blobs expire together after the last upload, because a restore can take hours; with that rule,
frequent backups would keep the blobs of an interrupted one for ever. A backup's lease has a fixed set of blobs and its own timeout; with that rule, a long restore would lose its first blobs.

## Learning tests had been weakened

**Found by** a review of the tests' history.

| Test | Result with its original workload and limit |
| --- | --- |
| Error feedback at the default decay | Restored, with the annealing that the test had lost: 0.09 against 0.4. |
| The same with decay 1 | 0.71 against 0.2, and 0.21 without annealing. Expected to fail; the cause was not isolated. |
| Whitening of five very dominant directions | A condition number of 28 against 5, from 528, probably because eigenvalues below 0.3 of the mean are not equalized. Expected to fail. |
| `test_learning.py` | Its limit of 0.5 is the original one. Two seeds moved 0.29 and 0.19 nats. The deleted divergence limit of 0.09 gives 0.08 and 0.12, but lowers the improvement from 3.1 and 2.9 to 2.1 and 2.4, so it stays deleted. |

The comparison of the trainer with the simulator now also runs with the defaults. It measured distances below 1e-6. Its limit there is 0.15, because one value
that rounds the other way gives 0.07; the finer grid keeps the limit of 0.02. Omitting one of a batch's 32 rows gives 0.91. Doubling the trainer's learning rate
changes nothing, since the step size control cancels a constant factor.

## Tests that repeated a failed measurement, or had lost their limits

**Found by** a review of the tests' history. Each change had made a test pass on a busy machine.

| Test | Was | Is |
| --- | --- | --- |
| Replication bytes | Measured up to five times | Once; each submit that was made may send its blob once |
| Aggregators' shares | The round was repeated after a late shard | One round, with `SPARSEMERGE_MERGE_TIMEOUT` in the test binary |
| Final residual check | In lockstep mode, which hid [a bug](bugs-agent.md#after-four-empty-rounds-a-trainer-with-files-got-no-task) | In the trainer's own mode, also after ten empty rounds |
| Fault schedules and 50 restarts | 10 and 5 members, and 30% of the faults on five replicas | 20 members, and 50% |
| A stopped agent | No limit on the start of round 2 | 4 s again, without the waits for a processor |
| Catch-up on real processes | 2.34 dense sizes | Also 1.25 at the earlier share of a delta, 0.45 of a round, counted in bytes |
| Rolling upgrade | Compared no loss | Trainers and agents of 0.4.0 reach the loss of a run without an upgrade |
| The middle probe round | No test | `TestRecoveredTermCoversFencesOfInterruptedRecoveries` |

**Failed attempts.** A link of twice `slowest_link_mbit` did not halve the delta's share: the other members' early uploads closed the rounds, the share was about 0.65,
and the download exceeded 1.25 dense sizes. At a share of exactly 0.5 it was 1.243 to 1.247 in five runs, against 1.13 on the simulated link.
A long liveness timeout kept a removed aggregator in the status, so only the sessions' timeouts are replaced.
