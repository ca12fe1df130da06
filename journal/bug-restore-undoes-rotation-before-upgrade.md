# Restoring a backup of 0.4.0 undoes the key rotations before the upgrade

**Found by** an independent model that tested the operator's commands, by reading. It is open.

**How it shows.** A member rotates its key after a backup, but before every coordinator has 0.5.0. After the restore of that backup, the replaced key is valid again.
An agent repeats the rotation only if `rotate-key` of 0.5.0 made it.

Another such model showed the same for the operator's commands of 0.4.0, which write no record. That is [fixed for revocations and suspensions](bug-restore-undoes-revocation-before-upgrade.md).

**Cause.** A state of an earlier format has no time of a rotation, so `member-keys.json` gets no record.

**Rejected, without an implementation.** Recording every member's key at the upgrade: such a record has no time. After the restore of an older backup it would hold the replaced key,
and would then override the valid key in a newer backup of 0.4.0.

**Test.** The last check of `TestRestoreOrdersTheCommandsOfARollingUpgrade` is expected to fail.
