# A loop never got a finished run's result after `sparsemerge-train` had stopped

**Found by** an independent model that checked the fixes of the wait for a result. No release has this bug.

**How it showed.** `Member.iterate_rounds` on a finished run repeated its last loss and the request for the result without end, and `export` waited for it until the deadline.

**Cause.** A stopped `sparsemerge-train` leaves a hold that only a training task ends. Each loss that it refused made the next request for the result fail.

**Fix.** Only a hold that a running process has locked does that. After an abandoned scan the loss is still refused, so that member's vote is missing.

**Test.** `TestLossThatAnAbandonedScanRefusesDoesNotBlockTheResult`. `TestLossThatAHoldRefusesFailsTheNextRequestForTheResult` had asserted the loop with an abandoned scan.
It now takes the lock, as the finder prescribed, with the same assertions.
Another independent model found it as strict as before. `TestLossThatARunningScanRefusesFailsTheNextRequestForTheResult` covers the one of its seven mutants that had passed.
