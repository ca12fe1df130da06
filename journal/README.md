# Journal

One file per design decision, with its options, numbers and failures. Each describes the code of its time; [docs/](../docs) describes today's.

## Learning

- [Adaptation without a step count reported the opposite comparison](adaptation-without-step-count.md)
- [Tuning the baselines for each workload](baseline-searches.md)
- [Baseline](baseline.md)
- [The time to calibrate an adapter](calibration-time.md)
- [A larger map that downloads faster](compact-map.md)
- [The coordinate map in Go](coordinate-map-format.md)
- [The delay limits the step](delay-limits-the-step.md)
- [Tuning DiLoCo on the clock, with and without overlap](diloco-on-the-clock.md)
- [A step on a GPU, without a GPU](gpu-step.md)
- [Tuning the dense baselines](learning-baselines.md)
- [Defaults that need no sweep](learning-defaults.md)
- [A scale rule that prevents divergence](learning-divergence.md)
- [Learning figures of 0.5.0](learning-figures-of-0.5.0.md)
- [Ideas for closing the gap to dense training](learning-ideas.md)
- [Screening hostile members](learning-screening.md)
- [The recipe that the project started from](learning-starting-point.md)
- [Adapting the final version to one member](local-adaptation.md)
- [Most of the coordinate map is a preconditioner](map-preconditioner.md)
- [The cost of the larger map in a training step](map-throughput.md)
- [The published norm bound is the enforced one](norm-bound.md)
- [Keeping the residual, with one rule for step sizes](one-step-size-rule.md)
- [Oscillation, momentum and the remaining noise](oscillation.md)
- [A renewed or a finer preconditioner changes no default](preconditioner-precision.md)
- [Preserving the answers of an instruction-tuned model](preserving-answers.md)
- [The size of private steps](private-step-size.md)
- [Short runs and repeated data](repeated-data.md)
- [One recipe, and a clock for the simulator](simulator-clock.md)
- [The simulator](simulator.md)
- [A map with half the factors](smaller-map.md)
- [Shrinking the dominant directions of a delta](singular-value-shrinkage.md)
- [Paying for the larger map elsewhere in the step](step-cost.md)
- [Step sizes from the change in predictions](step-size-control.md)
- [Density, grid, decay and the download](update-size.md)
- [Whitened coordinates](whitened-coordinates.md)

## Screening and the result

- [A frozen evaluation set](evaluation-set.md)
- [Pausing a run whose loss regresses](loss-regression.md)
- [Keeping one member's update out of a version](minimum-updates.md)
- [The operator's own loss curve](operator-evaluation.md)
- [The result follows from a paired evaluation, or is undecided](paired-evaluation.md)
- [Only exact scores of most members deliver a version](exact-vote.md)
- [The wait for the exact result](exact-result.md)
- [The result and the pauses follow from votes](result-votes.md)
- [The result of a run](run-result.md)
- [Screening judged by the loss that it saves](screening-by-loss-saved.md)
- [Screening by pairwise agreement](screening-by-pairwise-agreement.md)
- [Screening in small rosters and long runs](screening-small-rosters.md)
- [A weight limit beside the suspension](screening-weight-limit.md)
- [Screening without suspensions](screening-without-suspensions.md)
- [Attacks while members work in shifts](attacks-in-shifts.md)

## Privacy and documents

- [Whole records, and adapters that load](chat-records-and-architectures.md)
- [Differential privacy at the member](differential-privacy.md)
- [Measuring the fixes for hidden and lost text](document-displayed-text.md)
- [Choosing document extractors](document-extraction.md)
- [Text that overflows, and a measurement on unseen files](document-overflow.md)
- [Rendering instead of estimating](document-rendering.md)
- [Checks of large collections](checks-of-large-collections.md)
- [An exclusion follows the text](exclusion-by-content.md)
- [Exclusions after a lost or restored directory](lost-exclusions.md)
- [Members get only excerpts of manifests](manifest-excerpts.md)
- [Reading a member's contracts](member-corpus.md)
- [Reading tables, emails and names without guessing](reading-without-guessing.md)
- [A member's policy](member-policy.md)
- [Budgets across rounds and runs](privacy-budgets.md)
- [The privacy unit](privacy-unit.md)
- [Quarantine instead of rules that guess](quarantine.md)
- [Redaction, pseudonyms and the memorization test](redaction.md)
- [Tables, containers and S3](tables-and-containers.md)
- [Storing every passage](whole-corpus.md)

## The trainer and the agent

- [The agent's time and memory](agent-performance.md)
- [The agent's durable state](agent-state.md)
- [Members that keep hours](announced-absence.md)
- [Two sets of members](two-sets-of-members.md)
- [Wrong gradients of fused attention](attention-gradients.md)
- [Catching up from the newest version](catch-up.md)
- [Discarding what was learned from withdrawn contracts](discarding-the-residual.md)
- [The code against what it relies on](library-contracts.md)
- [One member directory in several runs](member-experiments.md)
- [Bounding the member directory](member-ledger.md)
- [Rounds on the slowest link ended late](late-uploads.md)
- [The member's side of scheduled rounds](member-schedule.md)
- [Real agents on the slowest link](slowest-link.md)
- [A trainer stalled after its agent's socket was deleted](missing-agent-socket.md)
- [Between the model and the agent](python-hand-over.md)
- [Real trainers against the simulator](real-trainer-overhead.md)
- [The cost of a submission](submission-cost.md)
- [Inclusion across a restart of the agent](restarted-agents.md)
- [Detecting a restored member directory](state-marks.md)
- [Who goes first](submission-order.md)
- [Repair or refuse](trainer-checks.md)
- [Choosing the precision](trainer-precision.md)
- [The trainer's throughput and memory](trainer-throughput.md)

## Tests and measurements

- [The emulated network](emulated-network.md)
- [Checking the guarantees under faults](fault-testing.md)
- [Figures of 0.1.0](figures-of-0.1.0.md)
- [Why TestScrollingReachesEveryMember failed under load](flaky-scroll-test.md)
- [Comparison with Flower](flower-comparison.md)
- [The run at full size](full-size-run.md)
- [Where the time goes](where-the-time-goes.md)
- [Where a round's time goes, at ten times the load](where-a-round-goes.md)
- [Independent check of 0.4.0 on separate machines](independent-check.md)
- [Growth with members, parameters and aggregators](linear-growth.md)
- [The load generator](load-generator.md)
- [Long runs](long-runs.md)
- [Independent checks of a record, for 0.5.0](record-check-0.5.0.md)
- [Independent check of a record, for 0.6.0](record-check-0.6.0.md)
- [Independent check of a record, for 0.7.0](record-check-0.7.0.md)
- [The reproductions of earlier bugs on 0.6.0, and the independent checks of 0.4.0 and 0.1.0](release-check.md)
- [Measuring pipelined rounds against 0.3.0](round-benchmarks.md)
- [Separate machines](separate-machines.md)
- [The size of the source](source-size.md)
- [Fixtures of the stored formats](stored-format-fixtures.md)
- [Tests on a starved machine](tests-under-load.md)
- [Are the checker and the changed tests as strict as the rules?](strictness-of-checks.md)
- [Known limits without a fix](limits-without-a-fix.md)
- [Benchmarks on a wide-area network](wide-area-benchmarks.md)

## Rounds and servers

- [Aggregation](aggregation.md)
- [A restore that cannot roll versions back](backup-and-restore.md)
- [Blob transfer and the write path](blob-write-path.md)
- [Which payloads a store keeps](payload-references.md)
- [The codec in Go alone](codec-in-go.md)
- [Concurrent runs](concurrent-runs.md)
- [Speed of the coordinator](coordinator-speed.md)
- [Delta encoding](delta-encoding.md)
- [Downloads from the aggregators](download-caches.md)
- [Election timer and leader health](election-timer.md)
- [What `verify` trusts, and what it and `export` cost](export-and-verify.md)
- [TLS handshakes against Raft's heartbeats](handshake-limit.md)
- [Certificates, roles and renewal](identity.md)
- [Replacing the signing key](key-epochs.md)
- [One address for the members](load-balancer.md)
- [Supervising real processes](local-cluster.md)
- [Lossy and saturated links](lossy-links.md)
- [The round in which a server is lost](lost-server-rounds.md)
- [Manifest archives](manifest-archives.md)
- [Merging from the stores](merge-from-stores.md)
- [Converting the replicated state once](one-state-format.md)
- [Member lists and the status page](operator-input-and-page.md)
- [Overload](overload.md)
- [Pacing](pacing.md)
- [Pipelined rounds](pipelined-rounds.md)
- [Deciding rounds outside the state machine](policy-outside-the-state-machine.md)
- [Members train from previews](previews.md)
- [From the sums to the first byte of a preview](publication.md)
- [Recovery of an old or empty disk](recovery-protocol.md)
- [How many answers a recovery needs](recovery-quorum.md)
- [Enforcing the submission order](reserved-slots.md)
- [Revoking the certificates of nodes, operator and monitor](revocation.md)
- [Changing the state machine's rules during a run](rolling-upgrade.md)
- [A round length that sets itself, and runs with a duration](round-length.md)
- [Shortening the round to its transfers](round-roofline.md)
- [What the replicated state holds](round-state.md)
- [Selecting the uploaders in advance](selected-uploaders.md)
- [The servers' CPU time per update](server-cpu.md)
- [Server mechanisms of 0.2.0](server-mechanisms.md)
- [Slow servers](slow-servers.md)
- [Stalled uploads](stalled-uploads.md)
- [One report for the status page and `status`](status-page.md)
- [Payloads on stores, outside the log](stores.md)
- [Update encoding and validation](update-encoding.md)
- [After an upgrade from 0.4.0, `--resume` joined a later run](upgrade-joins-later-run.md)

## Bugs, by family

- [Bugs in the member agent](bugs-agent.md)
- [Bugs in certificates, keys and verification](bugs-certificates.md)
- [Bugs in document readers](bugs-documents.md)
- [Bugs in the evaluation set](bugs-evaluation-set.md)
- [Bugs in exclusions](bugs-exclusions.md)
- [Bugs in the operator's commands](bugs-operator.md)
- [Bugs in private training](bugs-privacy.md)
- [Bugs in replication](bugs-replication.md)
- [Bugs in backups and restores](bugs-restore.md)
- [Bugs in the run's result](bugs-result.md)
- [Bugs in rounds](bugs-rounds.md)
- [Bugs in scans](bugs-scans.md)
- [Bugs in screening](bugs-screening.md)
- [Bugs in tests and measuring tools](bugs-tests.md)
- [Bugs in the trainer](bugs-training.md)
- [Bugs in transfers](bugs-transfers.md)
