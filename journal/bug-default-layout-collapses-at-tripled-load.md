# Without stores, a tripled load caused elections and fivefold rounds

**Found by** an independent model that tested the limits, and by runs on separate machines.

**How it showed.** 400 x 40M on three coordinators with 333 Mbit/s: rounds of 33 to 56 s, and 7 to 10 elections in 200 s. With stores, saturated links left 17% or more of the uploaded bytes unsaved.

**Cause.** Nothing bounded uploads, copies and slices, so small messages were lost behind them. Members then uploaded again, and rounds were planned for 1 Gbit/s.

**Fix.** [Pacing](pacing.md).

**Tests.** `TestLargeWritesStayBelowTheLinkAndSmallOnesDoNotWait`, `TestUploadsStartNoFasterThanTheLinksCarryTheirCopies`, `TestRoundIsPlannedFromTheLinksOfTheStores`,
`TestOnlyASavedUpdateGetsAReceiptWithoutItsBody` and `TestRetryAtAnotherStoreNeedsOnlyTheHeader`.
