# Training on a removed contract was sent

**Found by** a review of the journal and the code at the start of the last round, by an independent model that tested `sparsemerge-train` and the
Python API, and by an independent model that tested a member's restrictions and restarts.

**How it showed.** A trainer checked files only at the end of a trained round, and only for 1% of its time. Resends of a private trainer, the last
loss, an upload that was retried through an outage, and updates from the residual during a rescan had no check. After the removal of all contracts, no
discard was requested.

**Cause.** The agent sends without the trainer, and knew only of finished scans.

**Fix.** The trainer checks every file before each delta, resend and loss, and a thread repeats the check. From the trainer's start, or a changed
file, until the end of the scan, a *hold* stops all transfers, also those in progress. The hold is a durable file, so a failed scan leaves it in
force. A `Member` holds until its first request for a task, so that `PrivateTraining(epsilon=...)` precedes the upload of an older outbox.

**Rejected.** Requesting the discard at the first changed file: a backup program that changes a file's status would cost the residual. Scanning in the
thread: the trainer reads the corpus meanwhile.

**Cost.** A check of 200,000 cached files on a local ext4 disk took 0.90 to 1.03 s in three runs on a loaded machine, which extrapolates to 10 s for
2 million. A network share was not measured; there each file can cost a round trip, and a check that is longer than a round makes each delta late.
A round has one or two checks, and the thread is busy for a quarter of the time. An upload that ends before a check reaches the file is not stopped.

**Test.** `TestHoldStopsEveryTransferAndDiscardsOnlyAfterAnAbandonedScan`; `test_trainer_lifecycle.py`; `test_member_lifecycle.py`.
