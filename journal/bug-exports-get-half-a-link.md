# The operator's exports got the members' half of a link

**Found by** a review of 0.6.0.

**How it showed.** During rounds, an export or a backup shared half of `link_mbit` with the members' downloads.

**Cause.** The limit applied to every blob that a coordinator served.

**Fix.** It applies to members only. The [pacer](pacing.md) keeps the operator's downloads from filling the link.

**Test.** `TestDownloadsGetHalfOfTheLinkWhileThereAreRoundsAndCaches`.
