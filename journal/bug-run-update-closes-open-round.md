# A change of the quorum closed the open round

An independent model that checked the clients' record found it. With one member away, `quorum_percent=40` closed a round at 4 of its 6 updates.

**Cause.** The quorum without those that have left came from the current settings.

**Fix.** The round stores its share.

**Test.** `TestTheOpenRoundKeepsItsQuorumShare`. See also [two-sets-of-members.md](two-sets-of-members.md).
