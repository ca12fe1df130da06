# Members that had crashed made every round wait for its deadline

The project's own tests found it. With over 40% of the members out of contact, no round reached its quorum.

**Cause.** The quorum counted the whole roster.

**Fix.** It counts the present members. The round in which they fail still waits.

**Members that stay ready** held every round even then. One now leaves the quorum once two rounds that saved others' updates have reached their deadline without it, and returns with its next saved update.
A single deadline is no evidence, because a partial outage of the stores would lower the quorum of healthy members. The member keeps its turns, and counts for `minimum_updates`.
Over 40% that send one update after each such pair can still hold most rounds: they look like members on a link that keeps failing.

**Two more ways into the quorum,** which independent models found by reading the code:

- A suspended or revoked member stayed in the open round's quorum, although `member suspend` is the remedy for a round that waits. It now leaves that round like one that declines.
- The next run forgot who was offline, or had enrolled and never been ready. They now start it offline.

**Test.** `TestCrashedMembersLeaveTheQuorumButNotTheMinimum`, `TestOnlyALastingAbsenceLowersTheQuorum`, `TestReadyMembersThatMissTwoDeadlinesLeaveTheQuorumUntilTheySend`,
`TestASuspendedOrRevokedMemberLeavesTheOpenRound`, `TestOfflineMembersAndNewcomersStayOutOfTheNextRunsQuorum`. See also [two-sets-of-members.md](two-sets-of-members.md).
