# Bugs in certificates, keys and verification

A revocation must reach every node, also one that was down or is new.
Each entry describes the code of its time. Independent models found most of these bugs.

## The check of the authority prevented a repair by renewal

**Found by** an independent model that checked the fixes of the operator's commands.

**How it showed.** Since the [refusal of a foreign authority](bugs-certificates.md#the-authority-of-another-cluster-replaced-every-credential), `cluster renew` refused the right authority in two cases that it had repaired before.

- One character of `operator/authority.pem` had changed. 19 of 56 such files counted as those of another cluster.
- A foreign authority had already replaced the credentials, which an earlier release allows, and so does a lost `operator/`. The error asked for a copy of `operator/`, which need not exist.

**Cause.** A damaged certificate can still parse. The error assumed that the operator has a correct copy of both directories.

**Fix.** Only a certificate whose own signature is valid counts as foreign. The error names the one file to delete before a renewal, which keeps `operator/revocations.json`.

**Rejected.** Comparing the nodes' directories too would refuse the repetition of a failed `cluster init`, which leaves them behind.

**Tests.** `TestRenewalReplacesADamagedAuthorityFileThatStillParses` and `TestRenewalRepairsCredentialsFromAnotherAuthority`.

## `status` advised a restart for an expired certificate

**How it showed.** Once the certificate had expired, the coordinator counted only as unreachable.

**Cause.** The expiry comes from the report of the coordinator, which the handshake prevents.

**Fix.** The warning recognizes that error, and advises a renewal.

**Test.** `TestWarningAdvisesTheRenewalOfAnExpiredCertificate`.

## A failed `cluster revoke` did not name the new certificate

**How it showed.** With another coordinator down, the revocation was committed and cost the quorum. The error omitted that copying the new `identity.pem` restores it.

**Cause.** Only the success message named the file.

**Fix.** The error names it too. The revocation itself is not refused, because a stolen certificate must be revocable during an outage.

**Test.** `TestFailedRevocationNamesTheNewCertificate`.

## A revoked coordinator could make an uninformed node refuse valid certificates

**Found by** the developers, and listed as a known limit.

**Symptom.** An aggregator that first reached the revoked coordinator adopted its false list, and refused every valid coordinator until a restart.

**Cause.** A node must adopt a revocation from a single coordinator, because a lease may have only one informed confirmation. Two that report each other look alike, and the node never contacted the second.

**Fix.** `cluster revoke` and `cluster wait` sign the revocations of coordinators with the authority's key. Anybody may relay those, so they need no place in the replicated state: coordinators store and publish
what they have verified. A node keeps unsigned reports by source, and discards a source's report once a signed or committed revocation covers it. It asks a server that only a report has revoked
for its signed revocations, at most once a second, and reads nothing else from it.

**Rejected.**

- Obeying only signed revocations. The leader could not revoke a replaced coordinator, and a rolling upgrade would forget the existing ones.
- Letting a majority outvote a report. Two revoked coordinators of three could then turn a node that one valid coordinator had informed.

**Cost.** One header per response between nodes, and the file `signed-revocations.json`. A replaced coordinator's revocation is unsigned until `cluster wait` or `cluster revoke` has run with `authority/`.

**Tests.** `TestAggregatorDiscardsFalseRevocationsOfRevokedCoordinator` on real processes and `TestFalseRevocationDoesNotCutUninformedNodeOff` fail without the fix.
`TestRefusedServerCannotUndoItsRevocationWithoutSignature` guards the opposite direction.

## The authority of another cluster replaced every credential

**How it showed.** The `authority/` of a trial cluster was copied back instead of the offline one. `cluster renew` succeeded, and every later command failed with `unknown authority`, while `status` advised restarting the coordinators.

**Cause.** Nothing compared the authority with the rest of the cluster directory.

**Fix.** Its certificate must equal that in `operator/`, if that is readable.

**Test.** `TestAuthorityOfAnotherClusterIsRefused`.
The fixture of the stored formats replaces an authority on purpose, so it now deletes `operator/` too.

## An aggregator could forge sums that kept the checksum

**Found by** a reading of the threat model, which stated it as a limit.

**How it showed.** A search over pairs of indices finds four changes that keep the public checksum, and the merge accepted them.

**Cause.** The hashes were public.

**Fix.** The coordinators derive the hashes from their signing key. A round records at its opening whether it uses them, because a replica of 0.4.0
may have validated some of its updates.

**Cost.** Each upload generates one random number for each stripe.

**Test.** `TestSumsThatAreForgedForThePublicChecksumAreNotPublished` and `TestASavedUpdateHasAChecksumThatNoAggregatorCanCompute`.

## `cluster revoke` did not count every coordinator that can confirm a lease

**Symptom.** During a replacement among five coordinators, the command succeeded while the old voter and its learner both lacked the revocation.
With the revoked certificate they were three, which is a lease. A coordinator that was added after a revocation also started without it.

**Cause.** The argument in [revocation.md](revocation.md) assumes 2f+1 certificates. A replacement has 2f+2, and so has the revocation of a former coordinator. The command counted only those of `cluster.toml`.

**Fix.** The command takes the members from the cluster, and waits until at most f-1 of them, apart from the subject, may lack the revocation. `replace-coordinator` writes the revocations into the new directory.

**Rejected.** Ignoring a learner's confirmation: a replica that missed the promotion could then form no majority with the new voter, and the old voter would still be uncounted.

**Cost.** During a replacement, or for a former coordinator, the command needs one more running coordinator. The revocation is committed even if it then fails.

**Tests.** `TestRevocationDuringReplacementCountsVoterAndLearner` and `TestNewCoordinatorStartsWithTheRevocations`; both fail without the fix.

## A new aggregator started without the earlier revocations

**Found by** an independent model that checked the [argument on revoked majorities](bugs-certificates.md#uninformed-nodes-obey-revoked-coordinators-and-three-coordinators-wait-after-a-reboot).

**Symptom.** After `cluster revoke coordinator-1`, the credentials that `cluster add-aggregator` wrote knew no revocation. Two revoked coordinators of three are a lease for such a node.

**Cause.** Only the directories of the operator and the coordinators received `revocations.json`.

**Fix.** `add-aggregator` copies those of the cluster directory, including the coordinators' files of 0.4.0. An aggregator still learns later revocations only from the coordinators, and forgets those when it restarts.

**Test.** `TestNewAggregatorStartsWithTheRevocations` and `TestNewAggregatorGetsTheRevocationsOfAnEarlierRelease` fail without the fix.

## A running coordinator loaded another one's certificate

**How it showed.** After the wrong `identity.pem` was copied to a coordinator on the same host, `cluster wait` passed.

**Cause.** A reload compared only the role.

**Fix.** It also compares the name, and otherwise keeps the previous certificate with a warning.

**Test.** One more case of `TestReloadKeepsTheLastValidCertificate`.

## The operator's commands stored the false revocations of a revoked coordinator

**Found by** an independent model that checked the revocations, from a lead.

**How it showed.** A copy of the cluster directory lacked `cluster revoke coordinator-1`, and a mock with that certificate acknowledged every request. `cluster replace-coordinator` wrote the mock's
false revocation into the new node's directory, and `cluster revoke` into every coordinator's. A leader commits the content of that file permanently.

**Cause.** Both commands, and `remove-aggregator`, stored the unsigned reports of whichever coordinator they had reached.

**Fix.** They store what the directory has, what they revoke themselves, and the committed revocations once a majority of the coordinators has answered. One of those reports the revoked coordinator.
A revocation that the committed ones lack is an error.

**Cost.** Up to 3 s per command while a coordinator does not answer. Without a reachable majority, a new coordinator gets only the revocations of the cluster directory.
Other commands from an uninformed copy can still reach a revoked coordinator; run `cluster wait` with each copy after a revocation.

**Test.** `TestUninformedOperatorStoresNoFalseRevocation`.

## A rotation could install a key that had leaked

**How it showed.** `member.key.pending` of a failed command became the key at the next rotation or join, also if a backup with both keys had leaked in between.

**Cause.** The file was always reused, so that a lost response could not lose the key.

**Fix.** It is reused only if the cluster already accepts it, and is otherwise replaced.

**Test.** `TestPendingKeyOfAFailedCommandIsNotReused`.

## A concurrent renewal wrote node.toml from the earlier cluster file

**Found by** an independent model that checked the [lock of the cluster file](bugs-operator.md#two-commands-overwrote-each-others-change-of-clustertoml).

**How it showed.** `cluster renew` and `replace-coordinator` ran together and both succeeded. The other coordinators' `node.toml` still listed the replaced one.

**Cause.** `renew` only reads the cluster file, so it took no lock, but it writes every node's configuration from what it has read.

**Fix.** It holds the same lock, and is refused if the file has changed since it was read.

**Test.** `TestRenewalWritesNoOutdatedNodeConfiguration`.

## A retry applied an operator's command again after 256 later commands

**Found by** an independent model, as a lead. A developer reproduced it.

**How it showed.** `member suspend` took effect and lost its response. During its outage, `member reinstate` and 260 other commands succeeded.
Its retry then suspended the member again and exited with 0. With 5 other commands, the member stayed active.

**Cause.** The state retains 256 idempotency keys. The client took `outdated_count` as proof that no attempt had taken effect, which holds only while its key would be retained.

**Fix.** The client adopts no count that is more than 256 above [its previous one](bugs-operator.md#concurrent-commands-failed-on-a-healthy-cluster). It exits with 3 and says that the outcome is unknown.
The counts now belong to the command, so this also holds if `run create` or `cluster restore` changes its replica.

**Cost.** A command that never took effect also ends that way. Commands are not counted until every coordinator has 0.5.0, so an attempt before that has no such protection.

**Test.** `TestARetriedCommandDoesNotUndoLaterOnes`, with 255 and 256 later commands.

The test of concurrent commands first failed under the race detector, because they outlasted the stall timeout of the attempt that they delay.
Its client now has a longer one. An independent model confirmed that the test was wrong, and that it still fails without the fix.

## A revoked server could hold a request until its caller's timeout

**Found by** the developers, in a review of the fix for [false revocations](bugs-certificates.md#a-revoked-coordinator-could-make-an-uninformed-node-refuse-valid-certificates). No release has the bug.

**Symptom.** A server with a reported revocation completed the handshake and sent no response. The request that had refused it returned only with its client's timeout of 60 s.

**Cause.** `inquireAtRefusedServer` runs within the refused request, and had only that request's context.

**Fix.** The inquiry has a timeout of 3 s.

**Cost.** A server that needs longer to answer stays refused, until another coordinator or the operator supplies the signed revocations.

**Test.** `TestSilentRefusedServerDoesNotHoldRequest`.

## After `rotate-key`, a resent stale update got `bad_signature`

**Found by** an independent check of the promises.

**How it showed.** The same bytes got `stale` before the rotation, and a logged refusal after it.

**Cause.** Only a saved or pending update was exempt from the comparison with the current key.

**Fix.** The state keeps a member's last ten rotated keys. They can only get the answer `stale`, and a new invitation clears them.
Earlier state formats did not keep rotated keys, so a rotation before the upgrade still has the old effect.

**Test.** `TestStaleReceiptOutlivesKeyRotation`. `TestKeyRotatedBeforeTheUpgradeIsKeptForStaleReceipts` is expected to fail.

## A state mark from a stolen key excluded the member after `--reinvite`

**How it showed.** After one mark with generation 2^53, the cluster refused every mark of the reinvited member, which got no task again.

**Cause.** The largest valid generation had no valid successor.

**Fix.** Above 2^53, a generation may exceed the stored one by 2^16. A false count of patterns is ended by the member's [confirmation](bugs-restore.md#a-lost-or-restored-file-lifted-a-restriction).

**A false `privacy_sequence`** also stopped the member, and no automatic rule can end that. A thief that copies the directory and reports three releases leaves the same cluster and
the same member disk as a member that makes three releases and restores its machine. Resetting the mark with the reinvitation was rejected: a firm that has lost its disk
is reinvited too, and would spend its budget twice. Only the member knows which happened, so it states that with `member join --ledger-is-complete`, which needs an unused invitation.
The state then keeps the thief's count as an offset between the ledger and the marks. The cluster's mark never falls, releases that `state.db` has recorded stay required, and later restores are detected.
`privacy_sequence` has the limit of the generation, so the sum cannot overflow.

**Cost.** A false statement after the loss of both files hides spent budget, as an invitation under another name always could. A lost `state.db` loses the offset, so the statement must be repeated.

**Test.** `TestMemberTrainsAfterAStolenKeyStoredTheLargestMark`, `TestStateMarkFollowsTheFormat`, `TestMemberTrainsAfterAStolenKeyStoredAPrivacySequence`, `TestDisownedMarksDoNotHideALostLedger`.

## A leader with a failed disk kept choosing a successor that could not hear it

**Cause.** A follower without a lease refuses the leader's messages, but its own health messages arrive. With the longest log and the lowest id it was chosen every time, and proposals wait during a transfer.

**Fix.** A successor must report that it hears the leader.

**Test.** `TestLeadershipIsNotTransferredToFollowerThatHearsNoLeader` fails without the fix.

## Uninformed nodes obey revoked coordinators, and three coordinators wait after a reboot

**Found by** the developers, and listed as known limits. This is a second attempt at each.

**A revoked and uninformed majority: no fix is possible.** The argument in [revocation.md](revocation.md#what-cannot-be-achieved) was checked by
another model and holds. It assumes that a majority must serve without any outside party. `TestUninformedReplicaDoesNotObeyRevokedMajority` is expected to fail.
A third review agreed. Signatures do not help, because the node lacks a message and none is forged. It found that the bound on such majorities [ignored learners](bugs-certificates.md#cluster-revoke-did-not-count-every-coordinator-that-can-confirm-a-lease).

**A revoked coordinator during an override: fixed.** That argument does not cover an override, because the operator is an informed
outside party. The command now sends the revocations that are stored in the cluster directory, and the coordinator applies them before it gives up its lease.
`TestOverrideBringsTheRevocations` fails without that. The leader revokes replaced coordinators itself, so the directory learns of those only from `cluster wait`. Deriving them
from the ids that `cluster.toml` lacks was rejected: the voter of an unfinished replacement is among those, and may hold the only copy of saved updates.

**False revocations: [fixed](bugs-certificates.md#a-revoked-coordinator-could-make-an-uninformed-node-refuse-valid-certificates).**

**Three coordinators with one down, after an unannounced reboot: no safe fix is possible.** Let A be down, B rebooted and C running. In one history B's disk is current.
In another, A and B committed an update that C never received, and B's disk was then rolled back to a copy from before it. B and C have the same disks and
memory in both, so they act alike, and continuing loses the update in the second. Telling them apart needs state that survives a reboot and cannot be rolled back,
and that is written before each acknowledgement: a fourth machine, or a hardware counter. Waiting for C before each acknowledgement would instead end the tolerance
of one failure. `TestThreeVotersWithOneDownSurviveReboot` is expected to fail.

### Independent check of the two arguments

A model that wrote neither argument checked both by reasoning, and compared their assumptions with the code.

**The revoked majority: the argument holds** for a node that nobody has informed since the revocation. The revoked coordinators keep their keys,
so they can reproduce a history without a revocation, in which a majority must serve. It does not cover a node that is installed later,
because the operator can inform it through its directory. New coordinators were informed; [new aggregators were not](bugs-certificates.md#a-new-aggregator-started-without-the-earlier-revocations).

**The reboot: the argument holds for a crash or power loss,** if an old disk beside one unreachable coordinator must lose nothing.

- It also holds if C was the leader. C cannot tell B's reboot from a partition in which A and B held an election.
- B and C could agree to exclude A while it is down. A and B, a majority, could then not serve once A returns and C fails.

It does not cover an orderly reboot. Before it stops, B could give its last write id to C alone, and delete its marker. Each later start
would need an answer from C, which would confirm that id only once, so the second history could not occur. This was not built. SIGTERM does not tell a reboot from a
restart, so a plain restart would also depend on C, and would wait where it now continues. Avoiding that needs a new command that announces the reboot.

## An upload of a replaced key was saved after the new enrolment

**Found by** an independent model that checked a record of the members' requests.

**How it showed.** The end of an upload arrived after `--reinvite` and `member join`, and the version listed it.

**Cause.** The key was checked when the request began. Withdrawals, evaluations and state marks had the same gap.

**Fix.** Every command of a member's request carries the key that authenticated it, and has no effect unless that key is still valid. Refusals are
logged regardless.

**Test.** `TestARequestInFlightHasNoEffectOnceItsKeyIsReplaced`.

## `verify` passed a version that discarded its updates

**How it showed.** A signed manifest with `"scale": 0` and the previous weights passed.

**Cause.** The check admitted a scale of 0, and any step.

**Fix.** Both must be positive.

**Test.** `TestDishonestClusterIsDetected`.

## `verify` took a version's scale and step on trust

**Found by** the model that fixed [a scale of 0](bugs-certificates.md#verify-passed-a-version-that-discarded-its-updates).

**How it showed.** A signed version with a scale of 1e-12, or a thousandth of its step, passed.

**Cause.** The manifest lacked the quorum, on which the scale depends, and no member kept the step for which it had built an update.

**Fix.** A manifest states its quorum, and `verify` recomputes the scale of each version whose delta it has. Once one manifest has a quorum, every later one must.
The member's ledger keeps the step, delta bound and quorum with each saved update. `verify --directory` compares them, and so does the agent before a record expires.
`verify` prints how many versions each check covered.

**Rejected.** Deriving the step from the norm in the update's header: a hostile member could then make an honest run fail. Signing the step in the header would let an auditor
check it without a member, but coordinators of 0.4.0 refuse another header.

**Limits.** The roster's weight is the operator's statement, like the roster. An operator can announce a small `delta_bound`, as it can any setting.

**Cost.** About 70 bytes per manifest and 150 per saved update in the ledger. `verify` decodes each delta once more.

**Test.** `TestWrongScaleOrStepIsDetected`, `TestVerifyChecksTheScalesAndStepsOfARealRun`, `TestExpiredTermsAreRetainedIfTheManifestContradictsThem`.
