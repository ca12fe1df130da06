# Bugs in transfers

Most came from fixed timeouts, and from downloads that outlast the retention.
Each entry describes the code of its time. Independent models found most of these bugs.

## Catch-up in the shortest rounds sometimes exceeds its download limit

**Finder.** A full CI run.

**Symptom.** `TestCatchUpOnTheSlowestLinkStaysWithinTheLimitInTheShortestRounds` reached its limit of 2.34 dense sizes before the member had caught up.
The first download alone took 24 s and 5.9 MB.

**Measured.** Two groups of 12 runs shared one machine. On `4f0313a` all passed, with 1.18 to 1.32 dense sizes. With the
[fix for delayed responses](bugs-transfers.md#a-delayed-follower-still-cost-members-over-10-rounds-mostly-through-a-download-cache) undone, one failed and the others needed 1.49 to 2.30. That fix is therefore not the cause.
The groups may have had unequal load, so this does not show that it helps.

**Probable cause.** The bytes depend on how many versions appear during the download, and so on the machine's speed.

**Decision.** No fix was attempted. The test's limit and workload are unchanged.

**Fixed** later; see [catch-up.md](catch-up.md#rounds-that-end-before-their-plan).

## `evidence` always failed on a long, running run

**How it showed.** The export ended with `gone` after it had downloaded every manifest.

**Cause.** The checkpoint and the deltas, which expire, were downloaded after the whole chain of manifests, which does not.

**Fix.** The old manifests come last.

**Test.** `TestEvidenceIsCompleteIfItsVersionExpiresWhileOldManifestsAreDownloaded`.

## `evidence --rounds` with a large number failed on a long, running run

**How it showed.** With 1,200 versions and 7 rounds a second, `evidence --rounds 100000` ended with `gone` in 4 of 4 attempts.

**Cause.** It downloaded the manifests of all requested rounds, and then asked for one expired version after another. Its own version expired meanwhile.

**Fix.** A binary search finds the oldest retained version before any download, and again if that version expires.

**Test.** `TestEvidenceOfMoreRoundsThanAreRetainedCompletesWhileTheRunContinues`.

## One corrupt copy of an expired update kept a follower from catching up

**Found by** an independent model that read the replication code. Another showed it on real processes, also with 0.4.0.

**Symptom.** One of three coordinators was lost while a second returned ten rounds behind. The leader's copy of one update, which the state no longer
retained, was corrupt. The follower never caught up, so no command was committed, and the lost coordinator could not be replaced.

**Cause.** A follower appends an entry only with its blobs. The leader sends entries until it has compacted them, which needs further commits.

**Fix.** After a failed repair, a replica takes a snapshot, at most every 30 s, and compacts its log up to it. It does neither if the snapshot refers to a
missing blob, because no follower could install it. `status` then also stops reporting a lost blob that nothing needs.

**Cost.** A follower that is slightly behind then needs a snapshot.

**Tests.** `TestLostBlobOfExpiredEntryDoesNotBlockCatchUp`, `TestLostBlobOfRetainedEntryCausesNoCompaction`.

## Four members decided the aggregators' ranges

**How it showed.** With 20 members, the busiest of four aggregators merged 3.34 times the mean.

**Cause.** The ranges came from the round's first seven updates, and stayed for the whole round.

**Fix.** The sample is random, has up to 15 updates, and is drawn again whenever the round has doubled. The ranges are replaced if their largest load
is 1.5 times the best possible one. The same case now has 1.28. Even ranges were rejected, because an adapter with few hot stripes needs uneven ones.

**Cost.** The leader reads 15 updates for each doubling. Members that are a quarter or more of the saved updates can still be most of the last sample.

**Test.** `TestFourUnusualFirstUpdatesDoNotDecideTheRanges`.

## A lagging replica refused an update that already had a stale receipt

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** A member signed an update and rotated its key. The leader answered `stale`, and a follower that had just been paused answered the resend with `bad_signature`.

**Cause.** Uploads skip the read barrier, because a receipt is final on any replica. A refusal is not: the follower's round was still open.

**Fix.** A replica that would refuse an update because of its state passes a barrier and checks again.

**Cost.** One barrier for each such refusal, which is committed to the audit log anyway.

**Test.** `TestLaggingReplicaDoesNotRefuseAnUpdateWithAStaleReceipt`, which failed 3 of 3 times without the fix.

## `member evidence` covered only the newest run

**How it showed.** Once the next run existed, `verify` showed no saved update of the member.

**Cause.** The command exports the run of the view, and an export has one run.

**Fix.** `--run` takes the id of any run.

**Test.** `TestMemberEvidenceCoversAnEarlierRun`.

## A delayed follower still cost members over 10 rounds, mostly through a download cache

**Found by** the developer of the [first fix](bugs-transfers.md#members-stayed-on-a-follower-with-a-delayed-link-to-its-peers).

**How it showed.** With rounds of 1.1 s and a round trip of 600 ms between one follower and its peers, a member missed up to 18 consecutive rounds, in some runs until the delay ended.

**Cause.** The agent did not measure three waits: for a manifest, for a cache's header, and for a cache's `gone`. A cache asks its origin before each response, and that can be the delayed follower.
A member that was behind waited 1.2 s for that refusal before each delta, so it never caught up, although it had left the follower.

**Fix.** All three count like the wait for a download's header.

| Measured waits | Runs with 10 or more missed rounds | Longest miss |
| --- | --- | --- |
| None of the three | 4 of 14 | 18 |
| Manifests | 1 of 4 | 21 |
| Manifests and a cache's headers | 4 of 31 | 25 |
| All three | 0 of 32 | 5 |

Up to eight clusters shared six cores. The delay lasted 35 s. It began after 20 s, or after 8 s in the last 48 runs.

**Cost.** A member whose own round trip exceeds 300 ms can avoid its cache for a minute at a time, and tries another coordinator sooner. An aggregator still stays on a delayed origin.

**Tests.** `TestMemberLeavesACoordinatorThatDelaysItsManifests` and `TestMemberLeavesACacheThatDelaysItsResponses`.

## Members stayed on a follower with a delayed link to its peers

**Found by** an independent model that checked a record of clients' requests against the promises.

**How it showed.** With rounds of 1.1 s and a round trip of 600 ms between one follower and its peers, its members missed 15 to 84 consecutive rounds and reported their own link as too slow.

**Cause.** Each read on that follower waits for a barrier. The agent measured only the transfer of bodies, which was fast.

**Fix.** It also compares the wait for a download's header, less 300 ms, with the time that its body may take. Caches are exempt, because their first response waits for the origin.
In two runs of the same case, the members of that follower missed at most 10 and 6 rounds before they left it. With the later correction for streams, they missed 9 to 13 in one run,
so rounds of a second can still exceed the guarantee once.

**Rejected.** Adding the wait to the bodies' backlog without the download's size gave 6 missed rounds in one run. By reading, it would leave a coordinator that sends a large delta 3 s late but fast.
A reviewing model showed that for weights and delta prefixes, which have no `Content-Length`. The wait is therefore recorded when the body is closed, with at least the bytes read.

**Cost.** A member whose own round trip exceeds 300 ms can try each coordinator once a minute if the deltas are small, as one with a slow link does.

**Test.** `TestMemberLeavesACoordinatorThatDelaysItsDownloads` and `TestMemberStaysOnACoordinatorThatSendsALargeStreamLateButFast`.

## A pause of downloads outlasted the congestion that caused it

**Found by** the developer who fixed [the report of a full disk](bugs-agent.md#a-full-disk-was-reported-as-a-slow-link).

**How it showed.** A member whose link had recovered stayed paused for 16 delta times, which was 48 rounds in the test.

**Cause.** Nothing measured the link during a pause. A test even required a recovered link to stay unused for five rounds; it now keeps the link blocked for them.

**Fix.** In every fourth round the agent requests a quarter of the newest delta, and resumes if that arrives at the speed that the rounds need.

**Cost.** A paused member downloads up to a sixteenth of each delta on average, plus what the network has buffered.

**Test.** `TestMemberReturnsSoonAfterItsLinkHasRecovered`.

## `add-aggregator` gave a removed aggregator a valid certificate again

**How it showed.** A removed aggregator that ran from the cluster directory merged updates again.

**Cause.** Its id was reused, and the process loaded the new certificate from that directory.

**Fix.** An id whose directory exists is skipped.

**Test.** `TestAddedAggregatorDoesNotGetTheDirectoryOfARemovedOne`.

## Connection resets made a restore upload its files to every coordinator

**Found by** an independent model that tested the operator's commands. No release has this bug.

**How it showed.** With five coordinators and a proxy that closed connections every 10 s, a restore sent four times the backup's size, in 210 s instead of 71 s.

**Cause.** Since the fix for [a silent coordinator](bugs-transfers.md#an-upload-stayed-with-a-silent-coordinator-for-two-minutes), the client left a replica after three failed attempts, even if each had finished uploads.

**Fix.** As the finder proposed, it stays while the last attempt finishes an upload. A silent replica's last attempt finishes none.

**Test.** `TestUploadStaysWithAReplicaThatProgressesBetweenConnectionResets`.

## `cluster restart` took down every aggregator and reported success

**Symptom.** With a typing error in their `node.toml`, three aggregators were restarted within 0.15 s and exited, and the command called all nodes healthy.

**Cause.** A coordinator calls an aggregator healthy for some seconds after the last heartbeat of its old process.

**Fix.** Coordinators report the age of the last heartbeat, and the wait needs one from after its own start. Requesting the aggregator's `/readyz` was rejected,
because the operator's machine need not reach the aggregators. Coordinators of 0.4.0 report no age, but the documented order upgrades them first.

**Cost.** `cluster wait` takes up to one second longer with aggregators.

**Tests.** `TestRestartStopsAtAggregatorThatDoesNotReturn`.

## A silent connection cost up to a minute

**Found by** the last check of release 0.4.0; the idle connections by an independent model that tested the member agent.

**How it showed.** An upload on a silent connection waited 60 s while downloads from the same replica went on. When all existing connections went silent, as after a NAT's restart,
the member needed up to 15.5 s.

**Cause.** Any download postponed the other requests' stall timeouts, because it can fill the link's queue. Each idle connection then cost a timeout of its own.

**Fix.** A postponed request probes its replica on another connection. The answer passes through the same queue, so once it arrives the download no longer explains the silence.
A stall also closes all idle connections.

**Cost.** One small request per postponed timeout, and new handshakes after a stall. Packet loss on a full link can now end a request that would have recovered; its next timeout is twice as long.

**Test.** `TestUploadLeavesASilentConnectionDuringADownloadFromTheSameReplica`, `TestOneStallClosesAllIdleConnections`.

## `export` and `evidence` of a running run failed on a very slow link

**Found by** an independent model that checked the fixes of the signals and the restore.

**How it showed.** With rounds of 0.5 s and 50 kB/s, `export` exits with `gone` after 54 s. With rounds of 30 s, the download would have to last over 10 minutes. Both commands succeed on a paused run.

**Cause.** The version's deltas expire during the download of its checkpoint. Only a backup has a lease.

**Fix of `export`.** The operator's request for a plan leases its blobs, as a backup does, and the command downloads them by digest. It downloads the coordinate map last, because that never expires.
A lease exists on one replica, and ends after five idle minutes.

**Failed attempt for `evidence`.** Members also export evidence and must not pin blobs, so the command started the downloads of the versions together with those of the updates;
a coordinator keeps a file open while it sends it. That fixed the first case. Another independent model then used a link of 150 kbit/s that drops packets: the command failed 4 of 4 times,
and had succeeded 2 of 2 times before the change. A stall timeout of a minute, starting the updates after the plan, and both together did not help, so the change is undone.

**Rejected.** Opening every download before reading the first fails, because a coordinator drops a response that is unread for a minute. Downloading the deltas first needs room for all of them.

**Tests.** `TestExportOutlastsTheRetentionOfItsVersion` passes, and `TestEvidenceOutlastsTheRetentionOfItsVersion` is expected to fail. Both use a real cluster, and replace an expected failure with a simulated source.
The first one polled the expired blob by a download at first, which renewed its grace period for ever.

## One congested server kept its members out of the run

**How it showed.** With one aggregator at 0.25 Mbit/s, its member was saved in 6 of 47 rounds and blamed its own link. A congested coordinator did the same.

**Cause.** Only an error or silence made the client leave a server.

**Fix.** The view names `slowest_link_mbit`. The client adds up how far each server's transfers are behind 0.9 of it, per direction, and leaves the server
at 2 s, which is the stall timeout for a speed of 0. It avoids that server for a minute. A coordinator is left only for one that is untried or was twice as fast,
so a member whose own link is slow, or whose other coordinators are dead, does not switch without end. In the original case the longest gap is now 1 round.

**Rejected.** A minimum speed from the delta's size and the round's length: in blocking rounds a download that takes 0.8 of a round already starves the member.

**Cost.** One more field in the view. A member below `slowest_link_mbit` reconnects to each coordinator once a minute. A slow server costs its members 2 s a minute.

**Test.** `internal/client/speed_test.go`.

## Members on the slowest link stayed behind

**Found by** the developers of [pipelined rounds](pipelined-rounds.md), with 400 real trainers, and of the [catch-up](catch-up.md). Neither result had been repeated.

**How it showed.** `BenchmarkInclusion` runs real agents with simulated pipelined trainers and 1M parameters. A tenth have 95% of `slowest_link_mbit`, half-duplex.
Each row is one run of 25 rounds, on four shared cores.

| Agents | Rule | Coordinators | Longest streak of misses | Mean round |
| --- | --- | --- | --- | --- |
| 400 | before | starved, with an election in most of the last rounds | 10, which ended the run | 27 s |
| 200 | before | agents at `nice` 15 | 2 | 19.7 s |
| 200 | after | the same | 2 | 21.1 s |
| 400 | after | the same | 2 | 24.3 s |

The first run's proxy also forwarded 32 kB at a time, which caused stall timeouts. So the table does not show which change removed that streak.

**Cause.** That member fell behind during the failovers, and then paused its downloads, because a delta took over 0.9 of a round. The plan allowed that on a
supported link: its only slack was one upload and 1 s, and these deltas were 11 uploads large.

**Fix.** A round lasts at least its delta's download over 0.8. With 30 agents and an outage of 4 rounds, a member on the slowest link was saved again after 23 rounds
instead of 26; one run each.

**Cost.** Rounds are longer where a delta exceeds about four uploads: by 7% above. The reference workload, at 0.73, is not affected.

**Still open.** A catch-up gains only the link's slack in each round, and [no method](catch-up.md#shares-above-one-half) needs fewer bytes. Real agents downloaded 1.51 to 1.56
dense sizes where a delta took 0.65 of a round, and 1.68 to 1.77 at 0.7. A share below 0.57 would keep 1.25, but lengthen the reference's rounds by 28%. No run had 400 PyTorch trainers.

**Tests.** `TestADeltaTakesAtMostFourFifthsOfARoundOnTheSlowestLink` and `TestPipelinedTrainerOnTheSlowestLinkIsSavedInAny10Rounds`, which also passes without the fix.
`TestCatchUpOnABusyLinkStaysBelowTwiceTheDenseSize` requires less than 2 dense sizes, and is expected to fail at 1.25.
`TestMemberOnTheSlowestLinkIsCurrentWithin10RoundsOfAnOutage` is expected to fail.

**Second reader.** An independent model found `measureCatchUp` as strict as before: its steps only moved to `completeRound`, with the same allowances and limits.

## Running members counted as absent after an outage, and the wrong version became final

**How it showed.** One coordinator was silent and another down for 33 s while the trainers evaluated the last version. 15 s after the first request, the result became final without
five of six reports: version 8 of 15 in a healthy run, and the damaged version 20 in another. 6 of 9 runs, and also on 0.4.0.

**Cause.** A call's stall timeout doubles up to 60 s. Without a quorum the live replicas refuse at once, so every call of an agent spent the outage at the silent one, and stayed there
after it. The result awaits a member for 15 s. Uploads, marks and downloads waited in the same way. Each refusing replica also cost a pause of up to 4.5 s.

**Fix.** An attempt with a raised timeout that has been silent for 2 s searches the replicas with view requests, and moves to one that answers within the first timeout. On a slow link
none does, so the timeout still grows. A request with a body stops searching at its first heartbeat, because an upload cannot resume. The long pause comes once per pass over the replicas.

A first version also searched until a download's response began. It starved a member whose link passes views but delays large TLS records, and `TestMemberReturnsSoonAfterItsLinkHasRecovered`
failed. A GET other than a view now stops searching once it has a connection.

Agents of 0.4.0 do not search. So after an outage, the timeouts of the wait for evaluations stand still for as long as their stall timeouts can last, unless some replica has kept serving.

| Option, rejected by reasoning | Why |
| --- | --- |
| Reset the timeout when any replica refuses | It does nothing if the member's link, or the cluster's, was silent. A near replica without a quorum would keep a slow link from ever reaching the others |
| Cap the timeout of small requests | A link with longer delays never connects |
| Await every member for over a minute | Each `export` with stopped trainers waits that long, and members still miss rounds after an outage |

**Cost.** After an outage, a result whose trainers are down takes up to one more minute, or two with five coordinators. During an outage an agent makes one more view request per replica
every few seconds, with a new handshake beside a silent replica, and repeats a refused call once per replica instead of once in about 3 s. The peer state has one more optional field.

**Not fixed.** If the coordinators keep their quorum but are unreachable, they see no outage. That affected all agents, and has [its own fix](bugs-result.md#20-s-without-contact-to-the-members-made-a-damaged-version-final).
Operator commands have an attempt limit and do not search, which only delays them.

**Test.** `TestCallsSucceedSoonAfterAnOutageOfAnyLength`, `TestResultAwaitsAMemberThatReturnsLateFromAnOutage`, `TestReconnectionOutlastsTheStallTimeoutsOfAnOutage`. For slow links:
`TestStallTimeoutGrowsOnASlowLinkBesideAReplicaThatRefusesQuickly`, `TestSlowDownloadKeepsItsStallTimeoutAlthoughViewsAreFast`, `TestRequestWithABodyKeepsItsStallTimeoutAfterAHeartbeat`.

## An aggregator that no coordinator could reach counted as healthy

**How it showed.** With its inbound port closed, `cluster wait` and `status --strict` passed, and every merge waited for its shard to be reassigned.

**Cause.** Health was only the heartbeat, which travels the other way.

**Fix.** Each coordinator opens a connection to an aggregator after its first heartbeat, and after a reassigned shard. Until the first succeeds, and after a failure, the aggregator gets no shard
and has that problem in its status. Each further heartbeat repeats the probe.

**Test.** `TestAggregatorWithAWrongAddressIsNotHealthy`. The probe after a reassigned shard has no test of its own.

## A command with uploads kept running for hours in a silent outage

**Found by** an independent model that checked the fix for uploads across outages. No release has this bug.

**How it showed.** `run create` had not ended after 1,000 s without any response. By calculation it took about 6 hours, against 15 minutes before that fix.

**Cause.** The uploads keep their longest stall timeout, so each of the command's 60 attempts took three minutes.

**Fix.** The command ends after six attempts that time out without a finished upload.

**Failed attempt.** At first only the stall timeout counted. Another independent model dropped all packets on a real link, and the command still ran after 10 minutes:
from the second attempt on, the dial timeout of 30 s comes first. The test had no dialer.

**Tests.** `TestUploadEndsDuringALastingSilentOutage` and `TestUploadEndsIfNoConnectionCanBeOpened`.

## An upload stayed with a silent coordinator for two minutes

**Found by** an independent model that checked the fix for uploads across outages. No release has this bug.

**How it showed.** A coordinator was paused during the uploads of `cluster restore` or `run create`. The command moved to another one after 122 s instead of 14 s.

**Cause.** A blob that had finished before the pause counted as progress, so the silent replica got three more attempts with longer timeouts.

**Fix.** Progress restarts only the command's attempt limit, not that of one replica. The client still remembers each replica's blobs.

**Test.** `TestUploadLeavesAReplicaThatPausesAfterTheFirstBlob`.
