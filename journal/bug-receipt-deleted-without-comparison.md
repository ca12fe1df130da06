# A receipt was deleted without a comparison

**Found by** a review of the journal and the code at the start of the last round.

**How it showed.** By reading: an operator could hide an earlier run until its receipts had expired.

**Cause.** `not_found` for an earlier run counted as agreement, because a restored cluster shows no earlier run.

**Fix.** Such a receipt moves to a bucket that is never trimmed, and `member evidence` includes it. A restore adds at most the 4,096 retained records.

**Test.** `TestLedgerStopsGrowingAndRetainsDisputedReceipts`.
