# A suspension that a revocation by 0.4.0 had ended returns after a restore (open)

**Found by** an independent model that checked the [derivation of records from the state](bug-wait-depends-on-audit-log.md).

**How it showed.** On 0.4.0: suspend, back up, revoke. After the upgrade a reinvitation makes the member active, but after a restore it makes the member suspended.

**Cause.** A revocation before the upgrade [drops the suspension](bug-reinvite-during-upgrade-ends-suspension.md). The restore repeats it under the rule of 0.5.0, which keeps the suspension.

**Failed attempt.** A reinstatement was added to each revocation that is derived from a state of an earlier format. That fixed this case, but lost a suspension in another:
the record of a revocation that [0.4.0 had restored](bug-unrecorded-restore-outlasts-newer-backup.md) follows a newer backup, and ended that backup's suspension.
Keeping a suspension that the operator never ended is the smaller fault, so the attempt was discarded.

**Tests.** `TestSuspensionThatARevocationEndedDoesNotReturnAfterARestore` is expected to fail. `TestRestoredRevocationKeepsTheSuspensionOfANewerBackup` fails with the attempt.
