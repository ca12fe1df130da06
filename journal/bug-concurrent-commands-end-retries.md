# Concurrent commands failed on a healthy cluster

**Found by** an independent model that checked the [limit on retries](bug-retry-after-expired-key.md).

**How it showed.** A script invited 400 firms with one `member invite` each. With 64 concurrent commands, 7 exited with 3 and an unknown outcome; with 400, 127 did.
None failed with 16, or before the limit existed.

**Cause.** The client compared each count with its first one. A command that lost the race for the next number several times reached the limit,
although each `outdated_count` had proved that no attempt so far had taken effect.

**Fix.** The client compares each count with its previous one. Attempts with earlier counts had no effect and can no longer have one.
In three runs with 64, 400 and 400 concurrent commands, none reached the limit. One reached its `--timeout` of 30 s on the loaded machine.

**Test.** `TestACommandSucceedsAfterManyConcurrentOnesOutdatedItsAttempts`.
