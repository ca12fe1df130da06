# `status` advised a restart for an expired certificate

**Found by** an independent model that tested the operator's commands.

**How it showed.** Once the certificate had expired, the coordinator counted only as unreachable.

**Cause.** The expiry comes from the report of the coordinator, which the handshake prevents.

**Fix.** The warning recognizes that error, and advises a renewal.

**Test.** `TestWarningAdvisesTheRenewalOfAnExpiredCertificate`.
