# A revoked store stayed refused after it had its new certificate

- **Found by** an independent model that tested the operator's commands.
- **Symptom:** after `cluster revoke aggregator-N` and a copy of the new `identity.pem`, that store never fetched a missing payload. `cluster wait` and `remove-aggregator` timed out.
- **Cause:** between the two steps, its probes opened a connection with the revoked certificate, and then kept it from idling out. Servers closed such a connection only for an expired certificate.
- **Fix:** they close it for every certificate that has no role.
- **Test:** `TestConnectionEndsOnceItsClientCertificateIsInvalid`.
