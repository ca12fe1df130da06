# A lost audit archive looked like an outage

**Found by** an independent model, as a lead. A developer reproduced it.

**How it showed.** With one archive damaged on every coordinator, `audit` exited with 3 after 96 s. The evaluator of `run follow` waited for the cluster indefinitely, even for a later run.

**Cause.** The route answered `unavailable`, which clients retry, although every coordinator had confirmed that it lacks the blob.

**Fix.** It answers `not_found` with the lost sequence numbers and the `--after` that skips them, so `audit` exits with 4 after 0.6 s.
`run follow` passes the new query parameter `skip_lost`, which earlier releases ignore.

**Cost.** The loss curve omits the versions whose records are lost. `status` warns of the lost blob.

**Test.** `TestLostAuditArchiveBlocksNeitherLaterRecordsNorTheEvaluation`.
