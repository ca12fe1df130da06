# A restore could miss revocations and suspensions

- **Found by** an independent model that tested the operator's commands.
- **Symptom:** a restore lost its connection after its commit, and `member invite --unjoined` then invited a revoked firm. A firm that had joined and was suspended after the backup came back active.
- **Cause:** only the restore repeated the cluster directory's restrictions, in later commands, and only for the backup's members.
- **Fix:** a restore leaves no key valid, so access returns only through an invitation. A member's first invitation after a restore repeats a stored suspension before it is printed, and `--unjoined` repeats stored revocations. Naming a revoked firm still readmits it.
- **Wrong first fix:** every invitation did so, and repeated restrictions that another copy of the cluster directory had lifted. The second missed a member that the backup has as revoked. An independent model that tested the fixes found both.
- **Test:** `TestInvitationsRepeatTheRestrictionsThatARestoreHasMissed`, `TestInvitationsRepeatNoRestrictionThatAnotherClusterDirectoryHasLifted`.
