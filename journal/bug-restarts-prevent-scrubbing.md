# A coordinator that restarted within every hour never verified its blobs

**Found by** a developer who checked the background verification on real processes. A blob that was damaged while its coordinator was stopped was still damaged 90 s after the start.

**Cause.** The first pass waited for a whole interval.

**Fix.** It starts after a minute. That costs at most 5% of the disk's time after each start.

**Test.** `TestScrubberStartsSoonAfterRestart` fails without the fix.
