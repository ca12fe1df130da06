# A revoked server could hold a request until its caller's timeout

**Found by** the developers, in a review of the fix for [false revocations](bug-false-revocations.md). No release has the bug.

**Symptom.** A server with a reported revocation completed the handshake and sent no response. The request that had refused it returned only with its client's timeout of 60 s.

**Cause.** `inquireAtRefusedServer` runs within the refused request, and had only that request's context.

**Fix.** The inquiry has a timeout of 3 s.

**Cost.** A server that needs longer to answer stays refused, until another coordinator or the operator supplies the signed revocations.

**Test.** `TestSilentRefusedServerDoesNotHoldRequest`.
