# Rounds opened below the minimum, and their empty versions evicted the trained ones

**Found by** an independent model that tested rounds with hostile members, and by an independent model that checked a record of the members' requests.

**How it showed.** After the operator had suspended three of six members, the run published 44 empty versions in 45 s, and earlier versions could no
longer be exported.

**Cause.** Every suspended member counted towards the minimum, because a suspension by screening ends only while rounds continue. Retention counted
empty rounds.

**Fix.** No suspended member counts. If the round needs a member that screening has suspended, its suspension ends at once; it would have ended after
at most seven empty rounds anyway. Both retention settings count only trained rounds.

**Cost.** A run with many empty rounds can keep one checkpoint for each retained version. Deleting the extra ones early was rejected: a member's download of one would fail.

**Test.** `TestNoRoundOpensAfterTheOperatorHasSuspendedTooManyMembers`, `TestAnAutomaticSuspensionEndsIfTheRoundNeedsTheMember` and
`TestEmptyRoundsEvictNoTrainedVersion`.
