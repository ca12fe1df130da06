# A reinvited or reinstated member lost its vote on a finished run

**Found by** an independent model that tested the rounds.

**How it showed.** By the code, the remaining voters could so become a majority.

**Cause.** Voters were deleted at once, and added only to an active run.

**Fix.** A new invitation deletes only the reports, and a suspension disables the vote until it ends.

**Test.** `TestReinvitedAndReinstatedMembersRemainVotersOfAFinishedRun`.
