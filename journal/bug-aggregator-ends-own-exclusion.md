# An aggregator ended its exclusion with a certificate that it already had

**Found by** an independent model that tested the fixes of the agent and the aggregators. It kept an older certificate in use after a renewal, and presented the newer one once it was excluded.

**Cause.** The registry compared with the newest certificate that it had seen.

**Fix.** The certificate must have been issued since the wrong session began.

**Test.** `TestOnlyANewerCertificateEndsAnExclusion`.
