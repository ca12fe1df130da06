# A round that needs a withheld update waits for its deadline

**Found by** a loaded run of the test of a changed web page, in which the only trainer logged "waiting for a round" for over 60 s.

**How it showed.** 80 edits of the page under load caused no stall. With the coordinator suspended for about a second around each edit, both runs stalled. So did one more loaded run of the unchanged test, whose rounds take about 0.2 s.

**Cause.** The edit fell between the agent's creation of an update and its receipt. The update is then withheld, and the agent gives no task until the round's
manifest shows whether it was saved. With one member, the round has no quorum and closes at its deadline, by default after 600 s. Training then continues.

**Fix.** The agent could not tell an update that the cluster may have from one that it cannot have. It now commits that difference just before an upload's
last byte, without which no coordinator admits an update, and undoes the commit if a hold or a restriction began during it. A withheld outbox without that commit
returns to the residual, which is discarded, and the round gives a second task. This covers a hold, an outage, an interrupted transfer and a restart.
A private trainer pays for both deltas.

An independent model that tested this fix found that the hold of an abandoned scan still kept an unsent outbox, because only the issue of a task turned
that hold into a discard request. With an unsent outbox, the request for a task now does.

**Cost.** One more commit per update, during its upload. A member whose disk is full no longer completes an upload. `state.db` has the new field `is_outbox_unsent`; an older outbox counts as sent.
A copy with an unsent outbox that is restored while the original's update is pending, and then gets a restriction, sends a second update. The cluster logs
that as a `replay`, as it does for a copy from before the delta, and the agent declares the loss.

**Still open:** a withdrawal after the last byte, if the cluster then drops the upload, as after a lost connection or the cancellation itself. Two designs were rejected:

- Keeping both digests and sending a second update. The first may be pending, or in the socket of a suspended coordinator, and no view shows either. The cluster logs
  the later of the two as a `replay` by an honest member. `TestWithdrawalDoesNotReplaceAPendingUpdate` fails if every withheld outbox is replaced.
- Letting a completely written upload wait for its receipt. Socket and proxy buffers would go on sending after the withdrawal.

A complete fix needs a replicated command that retracts a digest, and answers `stale` for it also after the round's publication.

**Tests.** `test_withdrawal_after_a_delta_does_not_stall_the_round` and `internal/member/withheld_outbox_test.go`, in which `TestWithdrawalAfterALostUploadRepeatsTheRound` is expected to fail.

**Second reading.** An independent model found the changed tests as strict as before (`TestUnresolvedOutboxIsNotReplacedInALaterRound` fails in 5 of 5 runs without its own fix), except that
with a deadline of 60 s two empty rounds satisfied `test_running_trainer_discards_withdrawn_contracts`, which therefore now counts rounds with an update.
