# A reinvitation during a rolling upgrade ended a suspension

**Found by** an independent model that tested the operator's commands.

**How it showed.** With two of three coordinators upgraded, `member invite --reinvite` of a suspended member succeeded, and the member joined as active.
A later restore repeated both commands under the new rule, and suspended it again.

**Cause.** A log that replicas of 0.4.0 also apply must keep their rule, which ends the suspension. The command did not check for that.

**Fix.** Until the state counts commands, which it does from the upgrade on, the operator's command refuses a suspended invitee with `conflict`.
The check is in the command because a coordinator of 0.4.0 may get the request. Refusing every reinvitation was rejected: a stolen key must be replaceable during an upgrade.

**Cost.** One more request per reinvitation, and two before the upgrade. A suspended member's key can only be revoked meanwhile.

**Not covered.** A suspension that starts between the check and the command. A revocation before the upgrade must not be refused, and has [its own fix](bug-revocation-before-upgrade-ends-suspension.md).

**Test.** `TestSuspendedMemberIsNotReinvitedDuringAnUpgrade`.
