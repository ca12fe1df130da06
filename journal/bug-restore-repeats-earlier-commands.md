# A restore repeated commands from before its backup

**Found by** an independent model that checked the numbered records of the operator's commands.

**How it showed.**

- Eight members were reinstated and then suspended during a rolling upgrade from 0.4.0. The restore of a backup from after the upgrade made three of them active.
- A cluster was erased after a trial, and used again with the same directory. The restore of a later backup revoked an active member, invalidated another's key and added a member of the trial.
- An invitation was retried after a lost response, and its member enrolled. The restore of the next backup invalidated that key. A model that tested the operator's commands found this one by reading.

**Cause.** The numbers of the records did not increase. During an upgrade, a command had number 1 on an upgraded coordinator and 0 on another, and a backup after it had count 0.
An erased cluster counted from 0 again, so the trial's records seemed to be later than the backup. A retry was recorded with the next number, but did not raise the count.

**Fix.** A command has no number while the state does not count, and every backup of a counting state includes it. The count starts at the coordinator's Unix time in microseconds.
That clock only has to be later than at the start of the erased cluster. A restore adds 2^20 instead of 2^32, which would have been 71 minutes of that clock. A retry [keeps its number](bug-retried-command-reorders-restore.md).

**Cost.** A command that itself raises the state's format needs a second attempt.

**Tests.** `TestRestoreOrdersTheCommandsOfARollingUpgrade`, `TestRestoreRepeatsNoCommandFromBeforeTheClusterWasErased`, `TestRetriedInvitationIsNotRepeatedOverALaterBackup`.
