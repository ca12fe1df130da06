# A disk that was known to be old counted as complete after a reboot

**Found by** an independent model that tested the replication on real processes.

**Symptom.** Two of five disks were rolled back and exposed by their markers. They rebooted while they waited for the third holder of three rounds. 12 saved updates were lost, and versions were signed twice.

**Cause.** The verdict reached the disk only with the next write, and a waiting replica makes none. The marker was also deleted before that write, and a log with a damaged record in its middle was truncated without a trace.

**Fix.** The replica writes the incomplete epoch before it sends any report. The marker is deleted after that write. A log that has valid records after its damage, or a read error, is left as it is until that write replaces it atomically.

If the disk refuses the write and the machine then reboots, the log is undetectably old, like one that was rolled back during the reboot. Nothing durable can record more.

**Cost.** One more write in such a start.

**Tests.** `TestExposedOldDiskStaysIncompleteAfterReboot`, `TestMarkerOutlastsFailedWriteOfRecovery`, `TestDamageBeforeLastRecordIsReportedUntilTheNextWrite`. Without the fix, 19 of 60 schedules with reboots during a recovery lose data.
