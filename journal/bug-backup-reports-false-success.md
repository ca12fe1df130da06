# An overdue backup reported success, and one without a quorum did not end in time

**Found by** an independent model that read the backup's wait for the open round.

**How it showed.** A backup without its saved updates exited with 0, and only its log said so. With two of three coordinators paused during the wait, it was still running after two minutes.

**Cause.** The overdue round was only a warning. Each status request was bounded only by 60 attempts with growing timeouts.

**Fix.** The backup is still written, but exits with 5, and `--json`, `backup.json` and the restore give `unpublished_update_count`. `--wait` shortens the wait. Each status request has 30 s.

**Test.** `TestBackupWithoutItsSavedUpdatesIsReported`, `TestBackupEndsIfTheQuorumIsLostDuringItsWait`.
