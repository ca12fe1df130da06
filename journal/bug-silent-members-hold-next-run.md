# Ready members that sent nothing held two deadlines of each run

An independent model that tested the round policy found it in the code, before the release.

**Cause.** `copyAbsences` gave the next run the members that are away or offline, but not those that had missed two deadlines.

**Fix.** They stay out of the next run's quorum until an update of theirs is saved. They are in its roster, and count for `minimum_updates`.

**Test.** `TestSilentMembersStayOutOfTheNextRunsQuorumUntilTheySend`.
