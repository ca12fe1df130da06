# Members that had crashed made every round wait for its deadline

The project's own tests found it. With over 40% of the members out of contact, no round reached its quorum.

**Cause.** The quorum counted the whole roster.

**Fix.** It counts the present members. The round in which they fail still waits, and so do rounds with members that claim to be ready.

**Test.** `TestCrashedMembersLeaveTheQuorumButNotTheMinimum`, `TestOnlyALastingAbsenceLowersTheQuorum`. See also [two-sets-of-members.md](two-sets-of-members.md).
