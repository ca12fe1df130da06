# A second restriction did not cancel a pending loss

**Found by** an independent model that checked the [fix for dropped losses](bug-outage-drops-last-loss.md).

**How it showed.** A member added a pattern after the run had finished. During an outage its trainer reported a held-out loss, and the member then set its first budget or added another pattern.
The operator still got the loss. 3 of 3 runs, with a trainer that starts no hold.

**Cause.** A transfer was canceled only when the outbox became withheld. A finished task applies no discard, so the outbox stayed withheld, and no later restriction counted.
The agent also checked the member's privacy before it began to watch for changes.

**Fix.** The agent compares the restrictions with those at the start of the transfer: the number of additions, the time of the discard request, whether privacy is required, and whether exclusions are lost.
Any difference cancels. The checks of a loss follow that first reading.

**Cost.** One more read of the privacy ledger every 50 ms during a transfer.

**Test.** `TestOnlyANewRestrictionCancelsALossWhileADiscardIsDue`.
