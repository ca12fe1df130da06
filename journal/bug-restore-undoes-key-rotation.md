# A restore undid a member's own key rotation

**Found by** an independent model that tested the operator's commands.

**How it showed.** After a backup, `member rotate-key` and a restore, the replaced key was valid and the member was locked out.

**Cause.** A rotation passes neither through the operator's machine nor into an earlier backup.

**Fix.** Each coordinator keeps every member's latest rotation in `member-keys.json` beside its credentials: the one that answers before its response, the others within a second.
`cluster restore` reads all of them, and the state machine applies the latest in the restore's own entry, before the recorded reinvitations.
The member also keeps its replaced keys. If the cluster refuses its key, the agent and `rotate-key` repeat the rotation from the one that the cluster accepts.

**Failed attempt.** Ordering records by time alone brought back a key of an earlier enrolment, once a first restore had erased that member. A record now names its invitation's digest.

**What cannot be fixed.** If no coordinator's directory survives, the backup and the cluster directory are the same whether or not the member has rotated. Until that member connects,
the cluster must accept the backup's key or refuse every member's. Refusing would take a new invitation for each of 400 firms after each restore, so it was rejected.

**Cost.** A stored format (version 1), a route, and `Member.rotated_at`. A restore needs every coordinator. A stolen member directory includes its replaced keys, which work only in that interval.

**Test.** `TestRotatedKeyStaysInvalidAfterRestore`, `TestRotationOfAnEarlierEnrolmentIsNotRestored`, `TestRestoreNeedsTheKeyRecordsOfEveryCoordinator`, and `TestMemberRepeatsItsKeyRotationAfterTheLossOfEveryMachine`, which expects the failure for that interval.
