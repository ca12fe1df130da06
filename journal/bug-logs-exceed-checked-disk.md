# The agent's logs could exceed the space that `member check` demanded

**Found by** an independent model that tested the member agent, by reading.

**How it showed.** 32 int8 deltas with a high entropy take 32 bytes per parameter, and the check demanded 44 for all files.

**Cause.** A log was bounded only by its number of entries.

**Fix.** Each of the two logs also ends at 20 bytes per parameter, and the check demands 64.

**Failed attempt.** 11 bytes per log would have kept the 44, but ended an ordinary residual log after 20 of its 32 changes.

**Cost.** 0.8 GB more is demanded at 40M parameters.

**Test.** `TestLogOfIncompressibleDeltasFitsInTheCheckedDiskSpace`.
