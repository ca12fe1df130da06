# A restore made a used invitation valid again

**Found by** an independent model that checked the fix for changes to members across a restore.

**How it showed.** A firm was invited before the backup and joined after it. After the restore, another directory enrolled with the same invitation.

**Cause.** An enrolment never passes through the operator's machine, so no record repeats it.

**Fix.** A restore invalidates every invitation in the backup, and `status` names those members.

**Cost.** Invitations that were still unused must be issued again too.

**Test.** `TestUsedInvitationStaysInvalidAfterRestore`.
