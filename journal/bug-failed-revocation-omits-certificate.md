# A failed `cluster revoke` did not name the new certificate

**Found by** an independent model that tested the operator's commands.

**How it showed.** With another coordinator down, the revocation was committed and cost the quorum. The error omitted that copying the new `identity.pem` restores it.

**Cause.** Only the success message named the file.

**Fix.** The error names it too. The revocation itself is not refused, because a stolen certificate must be revocable during an outage.

**Test.** `TestFailedRevocationNamesTheNewCertificate`.
