# One aggregator supplied both measurements of the screening

**Found by** an independent model that tested the stores. It announced 24 ports, got both requests, and had an honest member limited.

**Cause.** The registry knew an aggregator by the address that it announced.

**Fix.** The registry is keyed by the certificate's name. A name has one address, the lowest with a heartbeat in the last 3 s, which counts once that certificate has answered there. With the newest heartbeat's address, two processes with one certificate would both have been unusable. With the first one's, which was built first, the coordinators chose different ones.

**Tests.** `TestOneCertificateIsOneAggregator`.
