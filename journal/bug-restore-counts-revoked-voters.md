# The reports of revoked members chose the result of a restored run

**Found by** an independent model that checked the restore, from a lead.

**How it showed.** Three of five members reported false damage, and were revoked after a backup. `export` gave version 4 before the restore, 3 after it, and 4 after an unrelated invitation.

**Cause.** A change to a member removes its open reports, but the restore's repetition of that change did not.

**Fix.** Each repeated change removes them.

**Test.** `TestRestoreRemovesTheVotesOfMembersThatWereRevokedSinceTheBackup`.
