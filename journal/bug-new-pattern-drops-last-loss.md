# A pattern that withdrew no contract dropped the last loss

**Found by** an independent model that checked the fixes of the wait for a result.

**How it showed.** The only member's last loss waited in a short outage, and the member excluded a directory that its trainer had never read. The result was version 3 of 5 of a healthy run.

**Cause.** The agent cancels a loss at a new pattern. The trainer did not repeat it, because `exclusions.txt` had changed, and did not evaluate again, because its scan found no withdrawal.

**Fix.** A monitor's check covers the patterns so far, so only a later change of that file prevents the repetition. A request for a discard still does, and so does any new pattern without a monitor.

**Tests.** The last two of `python/tests/test_last_report.py`.
