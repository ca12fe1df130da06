# A file that was overwritten with an excluded one just before its read was used

**Found by** the developer of the fix for [copies during a scan](bug-copy-during-scan-is-read.md), as its limit.

**How it showed.** `sparsemerge-adapt` used, and `--print-text` printed, the excluded text. The trainer scans again before it trains, and was not affected.

**Cause.** A file's state was compared with the one to which the exclusions had been applied only when the file was listed. A JSON Lines file then waits for up to 32 files per core.

**Fix.** `FileSelection.verify_results` repeats that comparison after each contract is read and before it is used, for every command that applies exclusions.
A file that fails it is reported as unreadable, because the next scan tries such a file again even with the same signature, as after a short outage of its share.
The records of a JSON Lines file that preceded the change are kept.

**Rejected** without an attempt: a second scan in `sparsemerge-adapt`, which would not help `--print-text`, because that prints while it reads.

**Cost.** With exclusions, one more status request per contract. In three alternating runs of `--scan-only` on six cores of a shared machine, 30,000 short records took
8.4 to 9.6 s instead of 6.2 to 7.8 s. For 10,000 text files the difference was below the noise: 9.3 to 10.8 s against 8.1 to 13.4 s.

**Tests.** The last four of `python/tests/test_changes_during_scan.py`. The case `adapt` was an expected failure before.
