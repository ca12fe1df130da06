# A refused restore wrote records, and a later restore lost or invented revocations

**Found by** an independent model that checked the [derivation of records from the state](bug-wait-depends-on-audit-log.md). No release has this bug.

**How it showed.** After the refused restore of an older backup, `cluster wait` took that backup's record for the record of a later revocation, so the restore of a newer backup made the member active.
After the refused restore of another cluster's backup, the next restore applied that cluster's restrictions to members with the same names.

**Cause.** The restore recorded the backup's restrictions before it sent the command, and no refusal removed the record.

**Fix.** The restrictions are recorded after the cluster has confirmed the restore. The record of the restore's count must precede the command, so a refusal removes it, as for any other command.

**Rejected.** Writing the restrictions first and removing them after a refusal: a command that is killed or gets no response would still leave them.

**Cost.** A restore that takes effect without a response records no restriction, so `cluster wait` [records them as current](bug-unrecorded-restore-outlasts-newer-backup.md).

**Test.** `TestRefusedRestoreLeavesNoRecord`.
