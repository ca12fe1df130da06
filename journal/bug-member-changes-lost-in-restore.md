# A restore undid revocations, suspensions and reinvitations

**Found by** the design of the restore, which left it unsolved, and an independent model that tested the operator's commands.

**How it showed.** After a backup, `member revoke`, `suspend`, `set-weight` or `--reinvite`, and a restore, the member was as in the backup, and a stolen key worked again.

**Cause.** The decisions were only in the replicated state, which the restore replaces.

**Fix.** Each confirmed command writes a file to `member-changes/` in the cluster directory. The restore command carries those that are newer than the backup,
and the state machine applies them in the same entry, so no revoked key is valid in between. A repeated invitation has no token, because the original may have been used.

**Cost.** A new stored format, version 1. A reinvited member needs another invitation. The cluster's [count of commands](bug-restore-trusts-operator-clocks.md) orders a record and a backup.
A member's own `rotate-key` never passes through the operator's machine, so it has [a record of its own](bug-restore-undoes-key-rotation.md).

**Test.** `TestChangesToMembersOutlastRestore`.
