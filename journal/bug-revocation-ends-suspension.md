# A revocation and a reinvitation ended a suspension

**Found by** an independent model that read the changes to members.

**How it showed.** After `suspend`, `revoke` and `--reinvite` the member was active, but suspended if it had also been reinvited before the revocation.

**Cause.** The state `revoked` overwrote `suspended`, but not the flag that holds an invited member's suspension.

**Fix.** A revocation keeps the operator's suspension in that flag. It drops one by screening, whose end it erases.

**Test.** `TestSuspensionOutlastsRevocationAndReinvitation`.
