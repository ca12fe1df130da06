# A hold refused the repeated last loss, and the wrong version became final

**Found by** an independent model that checked the [fix for dropped losses](bug-outage-drops-last-loss.md).

**How it showed.** During an outage another process locked each member's `hold.lock` for 2 s, without a restriction. The result was version 16 of 20. 2 of 2 runs.

**Cause.** The hold canceled the loss, and the request for the result failed once. The trainer repeated the loss at once, still during the hold. It ignored the 409, and its next request for the result succeeded.

**Fix.** A loss that a hold refuses fails the next request for the result, like a canceled one, so the trainer repeats both until the hold ends. After each such failure the member is `preparing`,
so another member's request does not make the result final meanwhile.

**Cost.** A trainer gets the result only after the hold. If it exits after the 503 while its agent keeps running, the result can wait for it until the deadline.

**Test.** `TestLossThatAHoldRefusesFailsTheNextRequestForTheResult`.
