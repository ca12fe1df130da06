# A round waited for its deadline after `member rotate-key`

**Found by** an independent model that checked the [hold for unmonitored contracts](bug-separate-agent-sends-withdrawn-training.md). No release has this bug.

**How it showed.** A trainer was stopped during an outage, with an outbox. After the rotation and the restart it got no task, and a round that needed it stayed open.

**Cause.** The command needs a stopped agent, so every outbox of `sparsemerge-train` is now held. After the rotation it has the wrong signature, and only the round's manifest resolved it.

**Fix.** The command returns a held outbox that no coordinator can have to the residual, without a discard, and the round gives another task.

**Second check.** Another independent model showed that a private member still stalled after the same steps. The outage had kept its mark from the cluster, which forbids
the upload, and the command returned only an outbox that the marks allowed it to upload. It now returns that one too, unless the directory is an old copy.

**Cost.** A held outbox whose last byte was sent still misses its round unless the cluster has it.

**Tests.** `TestKeyRotationReturnsAHeldOutboxAndRepeatsItsRound` and `TestKeyRotationReturnsAPrivateOutboxWithAnUnrecordedMark`.
