# One private member left a divided vote undecided

**Found by** an independent model that tested the trainers.

**How it showed.** Of eight members, four accepted the last version, three rejected it, and one had only losses on public text.

**Cause.** An abstention counted as a vote that might still come.

**Fix.** Once the last version cannot get a majority, a confirmed best version is the result. If the best is the start, the result stays undecided: four of eight are no majority, and abstentions should not discard a run.

**Test.** `TestAbstentionInADividedVoteKeepsAConfirmedBestVersionButDiscardsNoRun`.
