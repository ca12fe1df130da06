# Bugs in replication

Most concern disks that fail without a crash, and logs from another history.
Each entry describes the code of its time. Independent models found most of these bugs.

## A replica that had copied a failed disk's log was elected by a replaced voter

**Found by** an independent model that checked the [log offer](bugs-replication.md#a-recovery-discarded-a-committed-entry-that-only-a-failed-disk-still-held) against Raft's invariants, and then shown in the simulation. No release has this bug.

**Symptom.** Replica 2 missed the promotion that changed the voters from 1, 2 and 3 to 1, 2 and 4. It copied those entries from 1, whose disk had failed,
and became leader with the vote of 3 alone. That quorum shares no replica with 1 and 4. It was not shown on real processes, where the revocation of 3 normally follows at once.

**Cause.** A change of the voters takes effect when it is applied. That is safe only because the message that brings one change also commits the previous one. The copy carried no commit index.

**Fix.** The copy commits the log up to its second last change.

**Rejected.** Sending the whole commit index. A replica that an override had skipped could then make a peer commit entries that the cluster has abandoned, which stops that peer.

**Cost.** None.

**Test.** `TestCopiedLogWinsNoElectionAmongReplacedVoters` fails without the fix.

## Backups and catching up exceeded the documented disk bound

**Symptom.** After nine backups a replica held 1,185 MiB with 160 MiB retained. A returning replica needed space for two snapshots' blobs, and otherwise never caught up.

**Cause.** A backup and a staged blob were pinned for an hour. The old snapshot's blobs were pinned until the new one was durable.

**Fix.** Those pins end with the last download or the committed command, and a backup's also after 5 idle minutes; the same run now holds 448 MiB. When the disk refuses a blob of the leader's snapshot, the replica unpins what only its old snapshot refers to. The committed state no longer retains those blobs. Those of log entries stay, because a follower may need them.

**Cost.** Until it has caught up, such a replica's old snapshot is incomplete.

**Tests.** `TestBlobLeaseEndsWithItsLastUseOrItsTimeout`, `TestCatchUpNeedsNoSpaceForTwoSnapshots`.

## A coordinator with a failed disk kept four healthy ones from recovering

**Symptom.** The former leader alone held an uncommitted entry, and could not write. Four rebooted peers waited for that entry until its process was killed.

**Cause.** Its position was the recovery's target, but it never campaigns while its writes fail.

**Fix.** A report says whether the disk has failed for 5 s. When the probing is repeated for lack of a leader and the other answers are a recovery quorum by themselves, only that replica's committed position counts. That assumes no more than its death would. Ignoring it completely was rejected: with two undetectably old disks, it would discard entries that are known to be committed.

**Cost.** That could [discard a committed entry](bugs-replication.md#a-recovery-discarded-a-committed-entry-that-only-a-failed-disk-still-held), so the peers now copy the readable part of its log.

**Tests.** All 60 schedules with a failed disk stall without the fix. `TestRecoveryWaitsForCommittedEntriesOfFailedDisk` guards the limit.

## A recovery discarded a committed entry that only a failed disk still held

**Symptom.** Of five running voters, two had undetectably old disks. The third holder of an acknowledged command had a full disk, and had not stored
the commit index. The four others recovered without the command. 0.4.0 waited.

**Cause.** The [fix for failed disks](bugs-replication.md#a-coordinator-with-a-failed-disk-kept-four-healthy-ones-from-recovering) treated that voter as dead beyond its commit index, although its log was readable.

**Fix.** Without a leader, such a voter sends its log to its peers once a second. A peer appends the entries that extend its own log, after it has fetched their blobs.
It replaces nothing and acknowledges nothing, and it [commits all but the last change of the voters](bugs-replication.md#a-replica-that-had-copied-a-failed-disks-log-was-elected-by-a-replaced-voter). The recovery now gives up only entries whose blobs the voter cannot read, which a dead voter could not supply either.

**Failed attempts.** Trusting only confirmed logs is safe, but brings back the wait for a failed disk. The first version took a write that had failed for 10 s for a hung disk, and still lost the entry.

**Cost.** One more kind of peer message, which 0.4.0 ignores. If no peer's log is a prefix of the offered one, the recovery waits until the disk works or its process is stopped.

**Tests.** `TestRecoveryKeepsEntryThatFailedDiskDoesNotKnowAsCommitted` loses the command without the fix. `TestRecoveryDoesNotWaitForEntryThatFailedDiskCannotSupply` guards the limit.

## A leader from before a restore could stop the restored coordinators

**Cause.** A replica exited on the first heartbeat from another formation. A paused leader sends heartbeats for a second after it resumes.

**Fix.** The replica exits only if the logs of a majority contradict its own, which holds for every current leader.

**Test.** `TestLeaderOfEarlierFormationStopsNoCurrentReplica` fails without the fix.

## A full disk was taken to mean that a commit had not happened

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** It was not reproduced on a real disk.

**Cause.** bbolt writes its meta page before the last fsync, which can return `ENOSPC`. The agent then continued from the previous state, and could
overwrite a file to which the stored one referred.

**Fix.** After `ENOSPC` the agent reads the file. If that holds the new state, it exits, and the next start continues from the file.

**Test.** `TestFullDiskCountsAsNoCommitOnlyIfTheFileLacksTheState`, which tests the decision and injects no fault.

## `cluster wait` passed although an idle coordinator's disk was full

**How it showed.** With the run paused and one follower's disk full, `cluster wait` exited with 0 and `status` had no warning. After the leader's stop, no round completed.

**Cause.** A replica reported only the failures of writes that it had needed, and an idle one needs none.

**Fix.** Each replica writes and deletes 8 kB every second, and reports a failure as its disk error. The probe does not affect the leadership, so a cluster whose disks are all full serves a backup as before.

**Limit.** The probe does not sync, and passes while 8 kB are free.

**Test.** `TestIdleReplicaReportsADiskThatRefusesWrites`.

## A leader whose blobs did not reach its followers kept the leadership

**Found by** an independent model that ran faults under load.

**Symptom.** A firewall dropped or reset the packets above 4,000 bytes from the leader to its followers. Heartbeats passed, and no version was published until the rule was removed, in 3 of 3 runs.

**Cause.** Only messages counted as contact. The first entry whose blob was only on the leader blocked the log, and the followers' failed fetches had no consequence.
A stalled transfer also kept its claim on the blob for 30 s, during which the receiver discarded the same blob from a member or another peer.

**Fix.** The transport marks a peer as a failing source for 15 s if all three passes of a fetch fail on its link, or if a transfer waits for 5 s while none from that peer receives a byte.
It then aborts that peer's transfers, asks it last, and gives it no claim. `Health` carries the mark. A leader that exchanges blobs with no majority steps down and campaigns late,
provided that a follower does exchange them with one. The leader refuses the proposals of a failing source after 1 s, so that its members move on. `status` and `cluster wait` show the link.

Slow links cause no election, because bytes count as progress and the duration of a transfer does not. A source that waits for its disk sends `102 Processing`.

**Failed attempt.** With the step-down alone, the new leader published 14 s late: it computed the same delta as the old one, whose stalled transfer had the claim.

**Result.** With 3 and 5 coordinators, the round with the fault took 7 to 11 s, and the leadership moved once. With 1 large packet per second on every link it did not move.

**Cost.** `Health` has two more fields and the status has `failing_sources`; older releases ignore them. If blobs fail on all links, an election can recur whenever a mark expires: 2 in 90 s.
A coordinator of 0.4.0 sends no `102`, so during an upgrade a verification of over 5 s marks it, and delays `cluster wait` by up to 15 s. It also reports no failing source and never steps down.

**Independent check.** Restarts, pauses, partitions, empty disks, lost blobs, 10% packet loss and links of 4 Mbit/s caused no mark. A [starved cluster](bugs-replication.md#starved-coordinators-lose-their-leader-open) does get false marks:
with 400 members and three coordinators on one core with 22 to 40 busy loops, 1 of 4 runs had four marks and a needless election. The probable cause is that a peer's handshake waits behind those of the members.
The runs of both builds vary too much to show an effect on the saved updates.

**Tests.** `TestLeaderWhoseBlobsDoNotArriveIsReplaced`, `TestLeaderWithFailingBlobLinksIsReplacedOnce`. Against false alarms: `TestSlowBlobLinksDoNotCountAsFailing`,
`TestSourceThatWaitsForItsDiskDoesNotCountAsFailing`, `TestFailingBlobLinksCauseNoElectionThatCannotHelp`.

## A leader that could not read or write blobs kept the leadership

**Symptom.** One blob with the wrong owner, a frozen blob volume, or exhausted file descriptors stopped all rounds, while `cluster wait` succeeded.

**Cause.** The core saw only the log's writes and its own fetches. Only three read errors counted as damage.

**Fix.** The blob store reports its failures and its oldest operation, whichever caller met them. A failure, or an operation of 10 s, is a disk error; one of 3 s counts as the leader's latency. Every read error but a lack of resources is damage, which a peer's copy repairs. A leader also rebuilds its own damaged checkpoint, and a hung follower no longer keeps the leader's snapshot pinned; both were found by reading, and the former has no test.

**Cost.** One transient failure moves the leadership, and is shown for 5 s.

**Tests.** `TestLeaderWithHungBlobVolumeTransfersLeadershipAndReportsIt`, `TestLeaderWhoseRepairCannotBeWrittenTransfersLeadership`, `TestUnreadableFileIsCorruptAndIsReplaced`, `TestHealthReportsFailuresOfEveryCaller`, `TestHungFollowerDoesNotKeepOldSnapshotOnLeader`.

## A leadership transfer stopped all reads once two of three disks were full

**Found by** an independent model that tested the operator's tools. It saw the failure once.

**How it showed.** A follower's disk filled, and it fell behind. After the leader's disk filled too, `cluster backup` and `export` exited with 3 until space was freed.
Seven first attempts did not reproduce it, because the leader's log still had room in its last block. With commands that use up that block, 4 of 4 did.

**Cause.** The leader transferred its leadership to the third replica. A new leader serves no read before it has committed an entry of its term, and no majority could store one.

**Fix.** A leader with a failed disk stays unless the other voters that are eligible or silent are a majority. A silent voter counts, because the successor may reach it. The same case passes 4 of 4.

**Cost.** If the transfer needs a follower whose disk had failed, it waits until that follower is eligible again, up to 5 s after its last failure.

**Still open.** Any other change of the leader has the same effect while most disks are full: a restart of the leader (2 of 2), or a transfer to a follower whose full disk has failed no write of a blob or the log yet (2 of 5).
Raft must store a vote and an entry, so a fix needs reserved disk space or a backup without a read barrier. Freeing space ends the stall, and nothing is lost.

**Tests.** `TestReadsContinueAfterTheDisksOfAFollowerAndTheLeaderFill` and `TestLeaderWithFullDiskTransfersLeadershipAlthoughItHearsOnlyOneFollower`.
`TestReadsResumeAfterTheLeaderRestartsWhileAllDisksAreFull` is expected to fail.

## A log from before a restore, or from another cluster, replaced or joined the current one

**Symptom.** With a higher term, one old disk became the leader and its snapshot replaced the restored cluster's state. With an equal term, it joined and showed members the old run. A second model showed the first case with the directory of another cluster.

**Cause.** Every formation of a cluster starts at term 1 and index 1, and Raft assumes that equal positions mean equal logs.

**Fix.** The leader commits an entry with a random id, which snapshots keep and every message carries. A log without an id says up to which index it has none, so a long log of 0.4.0 conflicts with a new formation, whose id is at about index 3.

- Messages of a conflicting log are ignored, and its report has no position. It counts as an answer only if a majority has the id that the recovery follows. So the old log never recovers, and an empty disk never follows it.
- The replica exits only when it hears a conflicting leader. Exiting earlier would leave two rebooted peers of three without the answer that they need.
- The entry waits until every member runs a release that knows it, because 0.4.0 would drop the id from its snapshots.
- `cluster.id` refuses another cluster's directory before its state is loaded, which would already have stored that cluster's revocations.

Rejected by reasoning: a first term taken from the wall clock makes safety depend on the clock; an id derived from the first command is unknown in compacted logs of 0.4.0.

Not detected: a log of 0.4.0 from an earlier formation that ends before the index at which an upgraded cluster got its id. It has no mark that differs from a lagging replica's, so only the comparison of terms applies.

**Cost.** One entry per cluster, and two integers per message. Once the entry is committed, 0.4.0 cannot run the log, as after the upgrade of the state.

**Tests.** `TestLogOfEarlierFormationStopsItsReplica`, `TestFormationIDWaitsForEveryMemberToBeUpgraded`, `TestLogOfAnotherClusterIsRefused`. Without the fix, 112 of 120 schedules with such disks lose data.

## A lost audit archive looked like an outage

**Found by** an independent model, as a lead. A developer reproduced it.

**How it showed.** With one archive damaged on every coordinator, `audit` exited with 3 after 96 s. The evaluator of `run follow` waited for the cluster indefinitely, even for a later run.

**Cause.** The route answered `unavailable`, which clients retry, although every coordinator had confirmed that it lacks the blob.

**Fix.** It answers `not_found` with the lost sequence numbers and the `--after` that skips them, so `audit` exits with 4 after 0.6 s.
`run follow` passes the new query parameter `skip_lost`, which earlier releases ignore.

**Cost.** The loss curve omits the versions whose records are lost. `status` warns of the lost blob.

**Test.** `TestLostAuditArchiveBlocksNeitherLaterRecordsNorTheEvaluation`.

## One lost blob kept an empty coordinator from ever catching up

**Cause.** A follower installs a snapshot or appends an entry only with all its blobs. Manifests are retained for ever, so one that every member had lost blocked it permanently.

**Fix.** If every member answers that it lacks the blob of a snapshot or a committed entry, and the leader reports a lost blob, the follower continues, and counts the blob as lost.

**Failed attempt.** Without the leader's report, 2 of 2,200 random schedules skipped blobs of a delayed message, which every member had deleted after a compaction.

**Not changed.** While a member is unreachable, the follower still waits. That member may have the only copy, and a learner that continued would retire it.

**Test.** `TestBlobThatEveryMemberHasLostDoesNotBlockCatchUp` checks both, and fails without the fix.

## Missing blobs were requested once, and corrupt ones were found only by a read

**Symptom.** A coordinator that started without its blobs 2 s before its peers never fetched them, and was reported as healthy. One damaged inode stopped a start-up.

**Cause.** A failed fetch that no message waited for was forgotten. The blob store returned the error of any one file.

**Fix.** The core keeps the referenced blobs that are absent, and requests them every second, 64 at a time. `status` shows their count, and `cluster wait` waits for 0. A blob that every member lacks is reported separately and does not block `cluster wait`, which would prevent every later restart. A scrubber verifies all blobs. A file that cannot be examined counts as missing, and one that cannot be deleted is tried again.

**Cost.** The scrubber reads all blobs once an hour, in at most 5% of the disk's time.

**Tests.** `TestMissingBlobsAreFetchedUntilTheyArePresent`, `TestStatusCountsMissingAndLostBlobs`, `TestScrubberRepairsBlobThatNobodyReads`, `TestOpenSurvivesTemporaryFileThatCannotBeDeleted`. `TestFileWithUnreadableInodeCountsAsMissingAtStart` makes `lstat` fail through a directory without the search permission.

## A cluster that was created from another one's file never formed

**How it showed.** After a replacement, `cluster init --config previous/cluster.toml` succeeded, as after the theft of a signing key. All new coordinators stayed `recovering`, and `status` said that they were catching up.

**Cause.** A replacement sets `join` for every coordinator, and `cluster init` copied it.

**Fix.** `cluster init` clears `join` and `previous_address`, because new keys cannot join any cluster.

**Test.** `TestInitializationIgnoresTheReplacementOfAnotherCluster`.

## A disk that was known to be old counted as complete after a reboot

**Symptom.** Two of five disks were rolled back and exposed by their markers. They rebooted while they waited for the third holder of three rounds. 12 saved updates were lost, and versions were signed twice.

**Cause.** The verdict reached the disk only with the next write, and a waiting replica makes none. The marker was also deleted before that write, and a log with a damaged record in its middle was truncated without a trace.

**Fix.** The replica writes the incomplete epoch before it sends any report. The marker is deleted after that write. A log that has valid records after its damage, or a read error, is left as it is until that write replaces it atomically.

If the disk refuses the write and the machine then reboots, the log is undetectably old, like one that was rolled back during the reboot. Nothing durable can record more.

**Cost.** One more write in such a start.

**Tests.** `TestExposedOldDiskStaysIncompleteAfterReboot`, `TestMarkerOutlastsFailedWriteOfRecovery`, `TestDamageBeforeLastRecordIsReportedUntilTheNextWrite`. Without the fix, 19 of 60 schedules with reboots during a recovery lose data.

## A coordinator of 0.3.0 lost its step-size control in a rolling upgrade

**How it showed.** It installed an upgraded peer's snapshot, became the leader, and planned rounds as for a run of 0.1.0.

**Cause.** Later releases did not read `recipe.revision`, and dropped it from the state.

**Fix.** The state keeps the field. The recorded digests of the replay test omit it, so that test removes it before it compares them.

**Test.** `TestSnapshotKeepsTheRecipeRevisionForReplicasOfEarlierReleases`.

## Replacing the only coordinator stranded every running member

**How it showed.** With a paused run, or long rounds, agents kept only the old address, and no round was saved again.

**Cause.** A view request waited until its tag changed, and the tag omitted the coordinators. The old one was removed before the request timed out.

**Fix.** The tag has a digest of the addresses, and a change of the membership wakes the requests within 0.1 s. A member that is offline during the whole replacement must edit `member.toml`.

**Test.** `TestIdleMemberLearnsTheReplacementOfTheOnlyCoordinator`.

## A crash could lose the count of refused updates

**Found by** the design of the audit log, which left it as a limit.

**How it showed.** The response to a member's ninth refused update in a round preceded the commit of its count by up to a second.

**Cause.** Counts were replicated once per second, so that a flood of refusals cannot flood the log.

**Fix.** The response waits for the commit. Waiting responses share one entry, at most ten per second and replica.

**What stays.** Beyond eight, the audit log has a count per member and code instead of a record each, or one member could fill the disks. A commit with an unknown outcome can count twice.
Retryable refusals and those of unknown keys do not wait, because they must be answered without a quorum.

**Cost.** About 0.1 s for each such response.

**Test.** `TestEveryRefusalIsCommittedBeforeItsResponse`. It used to demand a record for each refusal, and now demands the committed count.

**Second reader.** An independent model found that the expected failure for the missing records kept every earlier check, and added that of eight records.

## A coordinator that restarted within every hour never verified its blobs

**Found by** a developer who checked the background verification on real processes. A blob that was damaged while its coordinator was stopped was still damaged 90 s after the start.

**Cause.** The first pass waited for a whole interval.

**Fix.** It starts after a minute. That costs at most 5% of the disk's time after each start.

**Test.** `TestScrubberStartsSoonAfterRestart` fails without the fix.

## A second replacement cancelled the first, and no command could repair that

**Symptom.** Two lost coordinators were replaced before the new ones had started. Both commands succeeded, but one lost coordinator stayed a voter that `cluster.toml` no longer listed. A mistyped address or an interrupted command led to the same state. `cluster wait` also returned before the old coordinator was revoked.

**Cause.** The leader cancelled any earlier replacement, and the command derived ids from the cluster file alone.

**Fix.** The leader refuses to replace another voter meanwhile, and accepts the old voter's or the learner's id as a correction. The command takes the members from the running cluster, so it also repairs a file that is out of step. Replicas report their unrevoked retired ids, for which `cluster wait` waits.

**Cost.** Two lost coordinators are replaced one after the other.

**Tests.** `TestPendingReplacementIsCorrectedButNotCancelled`, `TestUnfinishedReplacementCanBeCorrectedButNotCancelled`. Without the fix, 23 of 60 schedules with overlapping replacements fail.

## A stall of 10 s on a disk that all coordinators share caused an election

**Found by** an independent model that reviewed the fix for [leaders with unusable blobs](bugs-replication.md#a-leader-that-could-not-read-or-write-blobs-kept-the-leadership). No release has the bug.

**Symptom.** With one file system frozen for 14 s, the term rose by 3 and reads failed for over 2 s, in 2 of 2 runs. 0.4.0 kept its leader and served every read.
In the simulation, a latency of 12 s caused an election in 51 of 200 seeds. The existing test used 6 s.

**Cause.** An operation of 10 s became a disk error, and a disk error transfers the leadership without a comparison. The followers start to measure their
disks later than the leader, so they were still eligible.

**Fix.** A hung disk moves the leadership only through its latency, which is compared with the successor's. `status` still reports it after 10 s.

**Cost.** None.

**Test.** `TestStallOfSharedDiskBeyondDiskTimeoutCausesNoElection`.

## A snapshot deleted the only copy of updates that an override had skipped

**Symptom.** The skipped peer returned after a compaction, installed the leader's snapshot, and deleted the blobs 10 s later without a message.

**Cause.** Only positions up to the local commit index were compared, and a snapshot did not say which terms its entries had. The survivors could also reuse a term of the skipped peer, or stay below it, so that it matched or won.

**Fix.** Snapshots list the first index of each term, and the receiver compares the term at its commit index. An override raises the term by a random amount above 2^20. A snapshot of 0.4.0 has no list, so the list starts at the upgrade.

**Cost.** A few bytes per election in each snapshot, for at most 65,536 elections. Terms are large after an override.

**Tests.** `TestReplicaSkippedByOverrideNeitherWinsNorInstallsSnapshot`.

## Starved coordinators lose their leader (open)

The [election timeout](overload.md#the-election-timeout) now follows the silences. A sudden starvation still costs an election, and the lease is unchanged.

**Found by** the developers, in a [fault test](fault-testing.md) on an overloaded machine.

**Symptom.** `TestLeaderDiesAfterCommitBeforeReply` ran with its 400 members on two cores beside 100 busy loops. The term reached 18, and an upload had no reply for two minutes. That was one run.

**Cause.** The election, stream and lease timeouts are fixed at 1, 2 and 3 s. A starved process still gets its ticks, but serves its connections only every few seconds.

**Failed attempt.** A build with the election, stream and reachability timeouts about ten times as long bounds what adaptive timeouts could gain. In one run the term still reached 12, and an upload again had no reply
for two minutes. The lease and the request timeouts were unchanged. The lease cannot adapt, because `cluster revoke` must know when it ends.

**Second attempt.** Three coordinators shared one core with 100 busy loops, while `bench` ran 400 members on another, and the leader was restarted after a quarter of 100 to 110 s.
With 30 loops the cluster elected a leader and saved 184 to 227 of 240 updates in each round. With 100, the logs showed the replicas' streams timing out before they connected:
a peer's handshake queues behind those of the reconnecting members for longer than the stream timeout, and each retry starts at the end of that queue.

| Build | Leader after the restart | Updates published after the restart |
| --- | --- | --- |
| Unchanged, 2 runs | None | 0 |
| A stream timeout does not cancel handshakes in progress | Elected, then lost | 0 |
| Also, peers bypass the [handshake limit](handshake-limit.md), recognized by a source address of their own | Kept | 24 |
| Also, election, stream and reachability timeouts 5 to 10 times as long | Kept | 33 |

Each changed build ran once, and none was kept. Priority for peers keeps the leader, but two of three rounds were still empty. It also needs a separate port,
because a server cannot authenticate a peer before the handshake. A fix probably needs that port, and members that reconnect more slowly.

**Test.** `TestStarvedClusterKeepsItsLeader` delivers all messages in bursts on the virtual clock, and is expected to fail.

## A replica ignored the voters that its own log did not list

**Symptom.** A coordinator that had missed a replacement could not fetch blobs from the new voter. An old disk probed only retired peers. The successor of an only coordinator probed nobody.

**Cause.** The stored membership replaced the configured addresses at the start, and only members were probed or asked for blobs, although any authenticated coordinator's messages were obeyed.

**Fix.** Configured peers stay until they are retired, and every connected coordinator is probed and is a source of blobs. The cluster file keeps the address of a replaced only coordinator. An overwritten, uncommitted change of the voters no longer makes recoveries wait for all of them.

**Cost.** None.

**Tests.** `TestReplicaThatMissedReplacementFetchesFromNewVoter`, `TestOldDiskRecoversAfterAllItsPeersWereReplaced`, `TestOnlyVoterIsReplaced`, `TestOnlyCoordinatorIsReplaced`, `TestOverwrittenMembershipChangeDoesNotBlockRecovery`.
