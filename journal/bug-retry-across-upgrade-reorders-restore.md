# A restore repeated a command whose retry followed the upgrade

**Found by** an independent model that checked the [fix for retried commands](bug-retried-command-reorders-restore.md). No release has this bug.

**How it showed.** The response to `member reinstate` was lost during a rolling upgrade. The upgrade completed, and `member suspend` succeeded before the retry.
The restore of a later backup made the member active. With `member invite --reinvite`, it invalidated the key of a member that had joined before the backup.

**Cause.** A retry kept its count unless that was 0, as it is until the upgrade. It changed nothing, but its record got a number that no backup had counted.

**Fix.** A retry keeps count 0 too, also after an attempt at a coordinator of an earlier release, which ignores the parameter.

**Still open.** Two commands before the upgrade have no numbers, so a restore of a backup from before both orders them by the time of their responses. That is wrong if
the first took effect before the second and was retried after it. The time of the first attempt would be wrong if that attempt was lost, and would lose a revocation
that took effect after the backup. The operator sees the same in both cases, because 0.4.0 answers a repetition like a first execution.

**Tests.** `TestRestoreKeepsACommandThatPrecededARetryAcrossTheUpgrade`, and the expected failure `TestRestoreOrdersOverlappingCommandsBeforeTheUpgrade`.

**Second reading.** An independent model found `TestChangeAfterRestoringAnEarlierReleaseOutlastsTheNextRestore` and `TestRestoreKeepsACommandThatPrecededTheRetryOfAnEarlierOne` as strict as before, because their steps only moved into functions.
