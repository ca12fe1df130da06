# One aggregator supplied both measurements of the screening

**Found by** an independent model that tested the stores. It announced 24 ports, got both requests, and had an honest member limited.

**Cause.** The registry knew an aggregator by the address that it announced.

**Fix.** The registry is keyed by the certificate's name. A name has one address, which changes only after 3 s of silence and counts once that certificate has answered there. Letting the newest heartbeat win was rejected: two processes with one certificate would both have been unusable, without a named cause.

**Tests.** `TestOneCertificateIsOneAggregator`.
